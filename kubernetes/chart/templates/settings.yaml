apiVersion: v1
kind: ConfigMap
metadata: {{- include "pumice.metadata" (dict "root" . "component" "settings") | nindent 2 }}
data:
  settings.json: {{ include "pumice.settings" . | quote }}
  gateway.toml: {{ .Values.gateways.config | quote }}
{{- if not .Values.existingSecret }}
{{- if not .Values.gateways.enabled }}
{{- fail "existingSecret: gateways outside the chart need a Secret with their keys.toml and admin.token" }}
{{- end }}
---
apiVersion: v1
kind: Secret
metadata: {{- include "pumice.metadata" (dict "root" . "component" "keys") | nindent 2 }}
  annotations:
    # The gateways' saved state is signed with these keys, and outlives the release.
    helm.sh/resource-policy: keep
{{- with lookup "v1" "Secret" .Release.Namespace (include "pumice.keySecret" .) }}
data: {{ toJson .data }}
{{- else }}
data:
  keys.toml: {{ printf "version = 1\ncluster_secret = %q\n" (randBytes 32 | sha256sum) | b64enc }}
  admin.token: {{ randBytes 32 | sha256sum | b64enc }}
{{- end }}
{{- end }}
