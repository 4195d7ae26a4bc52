{{- /* Agents do not read the pool, so an edit of it pauses no flow. */}}
{{- $inputs := omit (include "pumice.settings" . | fromJson) "pool" | toJson }}
{{- $context := dict "root" . "component" "agent" "capabilities" (list "NET_ADMIN") "resources" .Values.agents.resources "inputs" $inputs }}
{{- $port := .Values.agents.probePort }}
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "pumice.metadata" $context | nindent 2 }}
spec:
  {{- include "pumice.podTemplate" $context | nindent 2 }}
          args:
            - --settings=/etc/pumice/settings/settings.json
            - --credential-directory=/etc/pumice/credentials
            - --state-directory=/run/pumice-kubernetes
            - --probe-address=127.0.0.1:{{ $port }}
            - --node-name=$(NODE_NAME)
            - --node-address=$(NODE_ADDRESS)
          readinessProbe: {httpGet: {host: 127.0.0.1, path: /ready, port: {{ $port }}}, periodSeconds: 2}
          livenessProbe: {httpGet: {host: 127.0.0.1, path: /live, port: {{ $port }}}, initialDelaySeconds: 30, timeoutSeconds: 5}
          volumeMounts:
            - {name: settings, mountPath: /etc/pumice/settings, readOnly: true}
            - {name: credentials, mountPath: /etc/pumice/credentials, readOnly: true}
            - {name: state, mountPath: /run/pumice-kubernetes}
            - {name: tun, mountPath: /dev/net/tun}
      hostNetwork: true
      priorityClassName: system-node-critical
      nodeSelector: {{ toJson .Values.agents.nodeSelector }}
      tolerations: [{operator: Exists}]
      volumes:
        - {name: settings, configMap: {name: {{ .Release.Name }}-settings}}
        - {name: credentials, secret: {secretName: {{ .Release.Name }}-credentials, defaultMode: 256}} # 0400
        - {name: state, hostPath: {path: /run/pumice-kubernetes, type: DirectoryOrCreate}}
        - {name: tun, hostPath: {path: /dev/net/tun, type: CharDevice}}
