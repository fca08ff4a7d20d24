{{/* What the pods of nodes, gateways and jobs have in common. */}}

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

{{/*
Takes the root and a component. The spread is only a wish. A volume ties its pod to one zone, so a strict rule
would keep that pod from restarting whenever the zones are uneven.
*/}}
{{- define "quorate.spread" -}}
{{- $topology := (first .).Values.topology }}
{{- $labels := list "kubernetes.io/hostname" }}
{{- if ne $topology.from "nowhere" }}{{ $labels = concat $labels (list $topology.rackLabel $topology.zoneLabel) }}{{ end }}
{{- range compact $labels | uniq }}
- topologyKey: {{ . }}
  maxSkew: 1
  whenUnsatisfiable: ScheduleAnyway
  labelSelector:
    matchLabels: {{- include "quorate.selector" $ | nindent 6 }}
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

{{/* Takes the root and a component. It gives a job's template, up to the command of its container. */}}
{{- define "quorate.toolPod" -}}
{{- $ := first . -}}
metadata:
  labels: {{- merge (include "quorate.selector" . | fromYaml) $.Values.nodes.labels | toYaml | nindent 4 }}
  annotations: {{ toJson $.Values.nodes.annotations }}
spec: {{- include "quorate.pod" (list $ (omit $.Values.nodes "affinity")) | nindent 2 }}
  restartPolicy: Never
  volumes: {{- include "quorate.secretVolumes" (list $ "password") | nindent 4 }}
  containers:
    - name: {{ last . }} {{- include "quorate.container" $ | nindent 6 }}
      env: {{- include "quorate.access" $ | nindent 8 }}
      resources:
        requests: {cpu: 10m, memory: 256Mi}
        limits: {memory: 256Mi}
      volumeMounts: {{- include "quorate.secretMounts" $ | nindent 8 }}
{{- end }}
