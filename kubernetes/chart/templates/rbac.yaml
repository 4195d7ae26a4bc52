{{- $watch := list "list" "watch" }}
{{- $getNode := dict "apiGroups" (list "") "resources" (list "nodes") "verbs" (list "get") }}
{{- $rules := dict }}
{{- $_ := set $rules "agent" (list
  $getNode
  (dict "apiGroups" (list "") "resources" (list "namespaces" "nodes" "pods" "services") "verbs" $watch)
  (dict "apiGroups" (list "discovery.k8s.io") "resources" (list "endpointslices") "verbs" $watch)) }}
{{- $_ := set $rules "controller" (list
  (dict "apiGroups" (list "") "resources" (list "nodes" "services") "verbs" $watch)
  (dict "apiGroups" (list "") "resources" (list "services/status") "verbs" (list "patch"))
  (dict "apiGroups" (list "events.k8s.io") "resources" (list "events") "verbs" (list "create"))) }}
{{- if .Values.gateways.enabled }}
{{- $_ := set $rules "gateway" (list $getNode) }}
{{- end }}
{{- range $component, $componentRules := $rules }}
{{- $name := print $.Release.Name "-" $component }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "pumice.metadata" (dict "root" $ "component" $component) | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $name }}}
rules: {{- toYaml $componentRules | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ $name }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ $.Release.Namespace }}}]
{{- end }}
{{- $controller := dict "root" . "component" "controller" }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "pumice.metadata" $controller | nindent 2 }}
rules:
  - apiGroups: [""]
    resources: [secrets]
    resourceNames: [{{ .Release.Name }}-credentials]
    verbs: [create, patch]
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    resourceNames: [{{ .Release.Name }}-controller]
    verbs: [get, update]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "pumice.metadata" $controller | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-controller}
subjects: [{kind: ServiceAccount, name: {{ .Release.Name }}-controller, namespace: {{ .Release.Namespace }}}]
