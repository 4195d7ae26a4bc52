{{- /* `helm upgrade --reuse-values` from 0.4.0 omits these values. */}}
{{- $tuner := .Values.tuner | default dict }}
{{- if dig "enabled" true $tuner }}
{{- $context := dict "root" . "component" "tuner" "capabilities" (list "NET_ADMIN" "SYS_ADMIN") "resources" (dig "resources" dict $tuner) "inputs" "" }}
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "pumice.metadata" $context | nindent 2 }}
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "pumice.metadata" $context | nindent 2 }}
spec:
  {{- include "pumice.podTemplate" $context | nindent 2 }}
          args:
            - --state-directory=/run/pumice-kubernetes
            - --ready-file=/run/tuner/ready
          readinessProbe: {exec: {command: [test, -e, /run/tuner/ready]}, periodSeconds: 5}
          volumeMounts:
            - {name: state, mountPath: /run/pumice-kubernetes, readOnly: true}
            - {name: namespaces, mountPath: /run/netns, mountPropagation: HostToContainer, readOnly: true}
            - {name: sysctls, mountPath: /host/proc/sys/net}
            - {name: output, mountPath: /run/tuner}
      hostNetwork: true
      priorityClassName: system-node-critical
      nodeSelector: {{ toJson .Values.agents.nodeSelector }}
      tolerations: [{operator: Exists}]
      volumes:
        - {name: state, hostPath: {path: /run/pumice-kubernetes, type: DirectoryOrCreate}}
        - {name: output, emptyDir: {medium: Memory}}
        - {name: sysctls, hostPath: {path: /proc/sys/net, type: Directory}}
        - {name: namespaces, hostPath: {path: {{ dig "namespaceDirectory" "/run/netns" $tuner | quote }}, type: DirectoryOrCreate}}
{{- end }}
