{{- $create := list . "create" }}
{{- $name := include "quorate.name" . }}
{{- $service := include "quorate.serviceHost" (list . "node") -}}
# It is no hook, since `helm install --wait` runs hooks only once the nodes are ready, and they need a cluster for that.
# A Job cannot be changed, so each revision has its own.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-create-{{ list .Values .Chart.Version .Release.Revision | toJson | sha256sum | trunc 8 }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{- include "quorate.selector" $create | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- merge (include "quorate.selector" $create | fromYaml) .Values.nodes.labels | toYaml | nindent 8 }}
      annotations: {{ toJson .Values.nodes.annotations }}
    spec: {{- include "quorate.pod" (list . (omit .Values.nodes "affinity")) | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: create {{- include "quorate.container" . | nindent 10 }}
          command: [quorate, create]
          args:
            - --if-absent
            - --shards={{ .Values.shards }}
            - --replicas={{ .Values.replicas }}
            - --timeout=3600
            {{- range until (int (include "quorate.nodeCount" .)) }}
            - {{ $name }}-node-{{ . }}.{{ $service }}:7000
            {{- end }}
          env: {{- include "quorate.access" . | nindent 12 }}
          resources:
            requests: {cpu: 10m, memory: 256Mi}
            limits: {memory: 256Mi}
          volumeMounts: {{- include "quorate.secretMounts" . | nindent 12 }}
      volumes: {{- include "quorate.secretVolumes" (list . "password") | nindent 8 }}
