{{- $guard := list . "guard" }}
{{- $count := int (include "quorate.nodeCount" .) }}
{{- $live := lookup "apps/v1" "StatefulSet" .Release.Namespace (print (include "quorate.name" .) "-node") -}}
# It stops a change that would remove a node that has not been drained. A rollback renders nothing, and runs the hooks
# of the revision that it returns to, so every revision has this hook.
apiVersion: batch/v1
kind: Job
metadata: {{- include "quorate.metadata" $guard | nindent 2 }}
  annotations:
    helm.sh/hook: pre-rollback{{ if lt $count (int ($live.spec).replicas) }},pre-upgrade{{ end }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 86400
  template: {{- include "quorate.toolPod" $guard | nindent 4 }}
          command:
            - sh
            - -c
            - | {{- .Files.Get "files/guard.sh" | trim | nindent 14 }}
          args: [guard, "{{ include "quorate.serviceHost" (list . "node") }}:7000", {{ quote $count }}]
