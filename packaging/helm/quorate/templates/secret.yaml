{{- if not .Values.auth.secret }}
{{- $kept := (lookup "v1" "Secret" .Release.Namespace (include "quorate.authSecret" .)).data | default dict -}}
apiVersion: v1
kind: Secret
metadata: {{- include "quorate.metadata" (list . "auth") | nindent 2 }}
  annotations:
    # It outlives the release, as the volumes do.
    helm.sh/resource-policy: keep
# A tool that renders the chart with no look-up would otherwise replace the secrets, and split the cluster.
immutable: true
data:
  {{- range list "password" "cluster-secret" }}
  {{ . }}: {{ get $kept . | default (randAlphaNum 43 | b64enc) }}
  {{- end }}
{{- end }}
