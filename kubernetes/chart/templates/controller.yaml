{{- $context := dict "root" . "component" "controller" "capabilities" list "resources" .Values.controller.resources "inputs" (include "pumice.settings" .) }}
apiVersion: coordination.k8s.io/v1
kind: Lease
metadata: {{- include "pumice.metadata" $context | nindent 2 }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "pumice.metadata" $context | nindent 2 }}
spec:
  replicas: {{ .Values.controller.replicas }}
  {{- include "pumice.podTemplate" $context | nindent 2 }}
          args:
            - --settings=/etc/pumice/settings/settings.json
            - --key-file=/etc/pumice/keys/keys.toml
            - --token-file=/etc/pumice/keys/admin.token
            - --credential-secret={{ .Release.Name }}-credentials
            - --lease={{ .Release.Name }}-controller
            - --pod-name=$(POD_NAME)
            - --probe-address={{ if contains ":" .Values.nodeSubnet }}[::]{{ else }}0.0.0.0{{ end }}:7403
            {{- if .Values.gateways.enabled }}
            - --has-gateways-on-nodes
            {{- end }}
          readinessProbe: {httpGet: {path: /ready, port: 7403}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /live, port: 7403}}
          volumeMounts:
            - {name: settings, mountPath: /etc/pumice/settings, readOnly: true}
            - {name: keys, mountPath: /etc/pumice/keys, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "pumice.labels" $context | nindent 14 }}
      volumes:
        - {name: settings, configMap: {name: {{ .Release.Name }}-settings}}
        - {name: keys, secret: {secretName: {{ include "pumice.keySecret" . }}, defaultMode: 288}} # 0440
        - {name: temporary, emptyDir: {medium: Memory}}
