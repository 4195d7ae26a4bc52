{{- if .Values.gateways.enabled }}
{{- $inputs := print (include "pumice.settings" .) .Values.gateways.config }}
{{- $context := dict "root" . "component" "gateway" "capabilities" (list "NET_ADMIN" "NET_RAW" "SYS_NICE") "resources" .Values.gateways.resources "inputs" $inputs }}
{{- $curl := "curl, --fail, --silent, --noproxy, localhost, --config, /run/pumice/admin.curl" }}
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "pumice.metadata" $context | nindent 2 }}
spec:
  {{- include "pumice.podTemplate" $context | nindent 2 }}
          args:
            - --settings=/etc/pumice/settings/settings.json
            - --config=/etc/pumice/settings/gateway.toml
            - --key-file=/etc/pumice/keys/keys.toml
            - --token-file=/etc/pumice/keys/admin.token
            - --state-directory=/var/lib/pumice-kubernetes
            - --output-directory=/run/pumice
            - --node-name=$(NODE_NAME)
            - --node-address=$(NODE_ADDRESS)
          readinessProbe: {exec: {command: [{{ $curl }}, "http://localhost/ready"]}, periodSeconds: 2}
          livenessProbe: {exec: {command: [{{ $curl }}, "http://localhost/live"]}, initialDelaySeconds: 30, timeoutSeconds: 5}
          volumeMounts:
            - {name: settings, mountPath: /etc/pumice/settings, readOnly: true}
            - {name: keys, mountPath: /etc/pumice/keys, readOnly: true}
            - {name: state, mountPath: /var/lib/pumice-kubernetes}
            - {name: output, mountPath: /run/pumice}
            - {name: tun, mountPath: /dev/net/tun}
      hostNetwork: true
      priorityClassName: system-node-critical
      # Above the gateway's `drain_timeout`.
      terminationGracePeriodSeconds: 45
      nodeSelector: {{ toJson .Values.gateways.nodeSelector }}
      tolerations: [{operator: Exists}]
      volumes:
        - {name: settings, configMap: {name: {{ .Release.Name }}-settings}}
        - {name: keys, secret: {secretName: {{ include "pumice.keySecret" . }}, defaultMode: 256}} # 0400
        - {name: state, hostPath: {path: /var/lib/pumice-kubernetes, type: DirectoryOrCreate}}
        - {name: output, emptyDir: {medium: Memory}}
        - {name: tun, hostPath: {path: /dev/net/tun, type: CharDevice}}
{{- end }}
