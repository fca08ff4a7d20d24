{{- if .Values.gateways.count }}
{{- $gateway := list . "gateway" }}
{{- $flags := dict
  "bind" .Values.bind
  "port" 6379
  "http-port" 9100
  "join" (print (include "quorate.serviceHost" (list . "node")) ":7000")
  "announce" (include "quorate.serviceHost" $gateway)
  "memory" (div (mul 9 (include "quorate.mebibytes" .Values.gateways.memory)) 10) }}
{{- if .Values.tls.secret }}
{{- $_ := set (set $flags "listen-cert-file" "/etc/quorate/tls/tls.crt") "listen-key-file" "/etc/quorate/tls/tls.key" }}
{{- end }}
{{- if .Values.tls.clientCertificates }}{{ $_ := set $flags "listen-ca-file" "/etc/quorate/tls/ca.crt" }}{{ end -}}
apiVersion: v1
kind: Service
metadata: {{- include "quorate.metadata" $gateway | nindent 2 }}
spec:
  selector: {{- include "quorate.selector" $gateway | nindent 4 }}
  ports:
    - {name: clients, port: 6379}
---
{{ include "quorate.disruptionBudget" $gateway }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "quorate.metadata" $gateway | nindent 2 }}
spec:
  replicas: {{ int .Values.gateways.count }}
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {{- include "quorate.selector" $gateway | nindent 6 }}
  template:
    metadata:
      labels: {{- merge (include "quorate.selector" $gateway | fromYaml) .Values.gateways.labels | toYaml | nindent 8 }}
      annotations: {{- include "quorate.scrapeAnnotations" .Values.gateways | nindent 8 }}
    spec: {{- include "quorate.pod" (list . .Values.gateways) | nindent 6 }}
      # It covers the pause below and the longest doubt-time.
      terminationGracePeriodSeconds: 75
      topologySpreadConstraints: {{- include "quorate.spread" $gateway | trim | nindent 8 }}
      containers:
        - name: gateway {{- include "quorate.container" . | nindent 10 }}
          command: [quorate, gateway]
          args: {{- include "quorate.flags" (list $flags .Values.gateways.settings) | trim | nindent 12 }}
          env: {{- include "quorate.access" . | nindent 12 }}
          ports:
            - {name: clients, containerPort: 6379}
            - {name: http, containerPort: 9100}
          # A gateway stops listening on SIGTERM, and the Service takes a moment to stop sending it clients.
          lifecycle:
            preStop:
              exec: {command: [sleep, "5"]}
          {{- include "quorate.server" .Values.gateways | nindent 10 }}
          volumeMounts: {{- include "quorate.secretMounts" . | nindent 12 }}
      volumes: {{- include "quorate.secretVolumes" (list . "password") | nindent 8 }}
{{- end }}
