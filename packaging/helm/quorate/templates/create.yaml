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
  template: {{- include "quorate.toolPod" $create | nindent 4 }}
          command: [quorate, create]
          args:
            - --if-absent
            - --shards={{ .Values.shards }}
            - --replicas={{ .Values.replicas }}
            - --timeout=3600
            {{- range until (int (include "quorate.nodeCount" .)) }}
            - {{ $name }}-node-{{ . }}.{{ $service }}:7000
            {{- end }}
