{{/* What every object's name begins with. */}}
{{- define "quorate.name" -}}
{{ .Release.Name }}{{ if not (contains "quorate" .Release.Name) }}-quorate{{ end }}
{{- end }}

{{/* Takes the root and a component: node, gateway, create or guard. So do the next two. */}}
{{- define "quorate.serviceHost" -}}
{{- $ := first . -}}
{{ include "quorate.name" $ }}-{{ last . }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}
{{- end }}

{{- define "quorate.selector" -}}
app.kubernetes.io/name: quorate
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "quorate.metadata" -}}
name: {{ include "quorate.name" (first .) }}-{{ last . }}
namespace: {{ (first .).Release.Namespace | quote }}
labels: {{- include "quorate.selector" . | nindent 2 }}
{{- end }}

{{- define "quorate.authSecret" -}}
{{ .Values.auth.secret | default (print (include "quorate.name" .) "-auth") }}
{{- end }}

{{- define "quorate.nodeCount" -}}
{{ add (mul .Values.shards (add1 .Values.replicas)) .Values.spares }}
{{- end }}

{{/* Takes a size such as 2Gi. */}}
{{- define "quorate.mebibytes" -}}
{{ mul (regexFind "[0-9]+" .) (get (dict "Mi" 1 "Gi" 1024 "Ti" 1048576) (trunc -2 .)) }}
{{- end }}
