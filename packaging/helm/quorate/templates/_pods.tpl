{{/* What the pods of nodes, gateways and the job have in common. */}}

{{/* Takes the root, and .Values.nodes or .Values.gateways. */}}
{{- define "quorate.pod" -}}
{{- $ := first . -}}
automountServiceAccountToken: false
enableServiceLinks: false
# The nodes' names are complete, and each search domain would cost a look-up.
dnsConfig:
  options: [{name: ndots, value: "2"}]
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with $.Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- range $name, $value := pick (last .) "nodeSelector" "affinity" "tolerations" "priorityClassName" }}
{{- if $value }}
{{ $name }}: {{ toJson $value }}
{{- end }}
{{- end }}
{{- end }}

{{- define "quorate.scrapeAnnotations" -}}
{{ merge (dict) .annotations (dict "prometheus.io/scrape" "true" "prometheus.io/port" "9100") | toYaml }}
{{- end }}

{{- define "quorate.container" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "quorate.server" -}}
resources:
  requests: {cpu: {{ quote .cpu }}, memory: {{ .memory }}}
  limits: {memory: {{ .memory }}}
readinessProbe:
  httpGet: {path: /ready, port: http}
  periodSeconds: 1
  timeoutSeconds: 3
  failureThreshold: 3
# One command may take a minute. A process that is stuck for longer will not act on SIGTERM either.
livenessProbe:
  httpGet: {path: /live, port: http}
  periodSeconds: 10
  timeoutSeconds: 10
  failureThreshold: 9
  terminationGracePeriodSeconds: 10
{{- end }}

{{/* Takes the chart's own flags, and the user's settings. */}}
{{- define "quorate.flags" -}}
{{- $own := first . }}
{{- range $name, $value := last . }}
{{- if or (hasKey $own $name) (regexMatch "^(tls|listen|announce|http)\\b|-file$|^(bus-port|zone|rack|host)$" $name) }}
{{- fail (printf "settings: the chart chooses %s itself" $name) }}
{{- end }}
{{- end }}
{{- range . }}
{{- range $name, $value := . }}
{{- if kindIs "bool" $value }}{{ $value = ternary "yes" "no" $value }}{{ end }}
{{- if not (kindIs "string" $value) }}{{ $value = toJson $value }}{{ end }}
{{- if $value }}
- {{ printf "--%s=%s" $name $value | replace "$" "$$" | quote }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{/* They are variables, so that a tool under `kubectl exec` finds the secrets too. */}}
{{- define "quorate.access" -}}
- {name: QUORATE_PASSWORD_FILE, value: /etc/quorate/auth/password}
{{- if .Values.tls.secret }}
- {name: QUORATE_TLS_CA_FILE, value: /etc/quorate/tls/ca.crt}
- {name: QUORATE_TLS_CERT_FILE, value: /etc/quorate/tls/tls.crt}
- {name: QUORATE_TLS_KEY_FILE, value: /etc/quorate/tls/tls.key}
{{- end }}
{{- end }}

{{- define "quorate.secretMounts" -}}
- {name: auth, mountPath: /etc/quorate/auth, readOnly: true}
{{- if .Values.tls.secret }}
- {name: tls, mountPath: /etc/quorate/tls, readOnly: true}
{{- end }}
{{- end }}

{{/* Takes the root, and then the keys that the pod may read of auth.secret. */}}
{{- define "quorate.secretVolumes" -}}
{{- $ := first . -}}
- name: auth
  secret:
    secretName: {{ include "quorate.authSecret" $ | quote }}
    items:
      {{- range rest . }}
      - {key: {{ . }}, path: {{ . }}}
      {{- end }}
{{- with $.Values.tls.secret }}
- name: tls
  secret: {secretName: {{ quote . }}}
{{- end }}
{{- end }}

{{/* Takes the root, a component, and what to do with a pod that would make the zones uneven. */}}
{{- define "quorate.spread" -}}
{{- $topology := (first .).Values.topology }}
{{- $rules := dict "kubernetes.io/hostname" "ScheduleAnyway" }}
{{- if ne $topology.from "nowhere" }}
{{- with $topology.rackLabel }}{{ $_ := set $rules . "ScheduleAnyway" }}{{ end }}
{{- $_ := set $rules ($topology.zoneLabel | default $topology.rackLabel) (last .) }}
{{- end }}
{{- range $label, $otherwise := $rules }}
- topologyKey: {{ $label }}
  maxSkew: 1
  whenUnsatisfiable: {{ $otherwise }}
  labelSelector:
    matchLabels: {{- include "quorate.selector" (initial $) | nindent 6 }}
{{- end }}
{{- end }}

{{/* Takes the root and a component. */}}
{{- define "quorate.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "quorate.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "quorate.selector" . | nindent 6 }}
{{- end }}
