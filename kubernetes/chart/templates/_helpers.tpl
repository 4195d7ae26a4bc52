{{- define "pumice.labels" -}}
app.kubernetes.io/name: pumice
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "pumice.metadata" -}}
name: {{ .root.Release.Name }}-{{ .component }}
namespace: {{ .root.Release.Namespace }}
labels: {{- include "pumice.labels" . | nindent 2 }}
{{- end }}

{{- define "pumice.keySecret" -}}
{{ .Values.existingSecret | default (print .Release.Name "-keys") }}
{{- end }}

{{- define "pumice.settings" -}}
{{- $settings := pick .Values "clusterName" "clusterPrefixes" "egress" "firstEndpointId" "innerPrefixes" "isDefaultClass" "nodeSubnet" "pathMtu" "pool" -}}
{{- set $settings "gatewayAddresses" .Values.gateways.addresses | toJson -}}
{{- end }}

{{/* The start of a workload's `spec`, up to its only container. A change of `inputs` replaces the pods. */}}
{{- define "pumice.podTemplate" -}}
selector:
  matchLabels: {{- include "pumice.labels" . | nindent 4 }}
template:
  metadata:
    labels: {{- include "pumice.labels" . | nindent 6 }}
    annotations:
      pumice/checksum: {{ sha256sum .inputs | quote }}
  spec:
    serviceAccountName: {{ .root.Release.Name }}-{{ .component }}
    imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
    containers:
      - name: {{ .component }}
        image: {{ .root.Values.image | quote }}
        command: [pumice-kubernetes, {{ .component }}]
        resources: {{ toJson .resources }}
        env:
          - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          - {name: NODE_ADDRESS, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
        securityContext:
          allowPrivilegeEscalation: false
          readOnlyRootFilesystem: true
          seccompProfile: {type: RuntimeDefault}
          capabilities: {drop: [ALL], add: {{ toJson .capabilities }}}
{{- end }}
