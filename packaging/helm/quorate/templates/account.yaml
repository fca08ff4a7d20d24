{{- $node := list . "node" -}}
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "quorate.metadata" $node | nindent 2 }}
{{- if eq .Values.topology.from "machine" }}
{{- $role := printf "%s:%s-node" .Release.Namespace (include "quorate.name" .) | quote }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $role }}
  labels: {{- include "quorate.selector" $node | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $role }}
  labels: {{- include "quorate.selector" $node | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects:
  - {kind: ServiceAccount, name: {{ include "quorate.name" . }}-node, namespace: {{ quote .Release.Namespace }}}
{{- end }}
