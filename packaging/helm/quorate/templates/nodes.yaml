{{- $node := list . "node" }}
{{- $name := print (include "quorate.name" .) "-node" }}
{{- $service := include "quorate.serviceHost" $node }}
{{- $topology := .Values.topology }}
{{- $flags := dict
  "config" "/run/place/node.conf"
  "dir" "/var/lib/quorate/node"
  "ring-folder" "/run/rings"
  "bind" .Values.bind
  "port" 7000
  "stand-in-port" 7001
  "http-port" 9100
  "join" (print $service ":7000") }}
{{- if .Values.tls.secret }}
{{- $_ := set (set $flags "tls" "all") "tls-auth-clients" .Values.tls.clientCertificates }}
{{- end }}
{{- if .Values.auth.usersSecret }}{{ $_ := set $flags "acl-file" "/etc/quorate/users/users.acl" }}{{ end -}}
apiVersion: v1
kind: Service
metadata: {{- include "quorate.metadata" $node | nindent 2 }}
spec:
  clusterIP: None
  # A node is ready only after its peers have reached it by its name, and a node that is not ready may be serving.
  publishNotReadyAddresses: true
  selector: {{- include "quorate.selector" $node | nindent 4 }}
  ports:
    - {name: clients, port: 7000}
    - {name: http, port: 9100}
---
{{ include "quorate.disruptionBudget" $node }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "quorate.metadata" $node | nindent 2 }}
  annotations:
    quorate/replicas: {{ quote .Values.replicas }}
    quorate/tls: {{ not (empty .Values.tls.secret) | quote }}
spec:
  serviceName: {{ $name }}
  replicas: {{ include "quorate.nodeCount" . }}
  # No node can be ready alone.
  podManagementPolicy: Parallel
  updateStrategy: {type: {{ .Values.nodes.updateStrategy }}}
  selector:
    matchLabels: {{- include "quorate.selector" $node | nindent 6 }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.nodes.disk }}}
  template:
    metadata:
      labels: {{- merge (include "quorate.selector" $node | fromYaml) .Values.nodes.labels | toYaml | nindent 8 }}
      annotations: {{- include "quorate.scrapeAnnotations" .Values.nodes | nindent 8 }}
        kubectl.kubernetes.io/default-container: node
    spec: {{- include "quorate.pod" (list . .Values.nodes) | nindent 6 }}
      serviceAccountName: {{ $name }}
      terminationGracePeriodSeconds: {{ int .Values.nodes.graceSeconds }}
      topologySpreadConstraints: {{- include "quorate.spread" $node | trim | nindent 8 }}
      initContainers:
        - name: place {{- include "quorate.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - | {{- .Files.Get "files/place.sh" | trim | nindent 14 }}
          env:
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - {name: LABELS_FROM, value: {{ $topology.from }}}
            {{- range $setting, $label := dict "ZONE" $topology.zoneLabel "RACK" $topology.rackLabel }}
            {{- if and $label (ne $topology.from "nowhere") }}
            - {name: {{ $setting }}_LABEL, value: {{ quote $label }}}
            - name: {{ $setting }}
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ $label }}']"}}
            {{- end }}
            {{- end }}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 64Mi}
          volumeMounts:
            - {name: place, mountPath: /run/place}
            {{- if eq $topology.from "machine" }}
            - {name: api, mountPath: /run/api, readOnly: true}
            {{- end }}
      containers:
        - name: node {{- include "quorate.container" . | nindent 10 }}
          command: [quorate, node]
          args: {{- include "quorate.flags" (list $flags .Values.nodes.settings) | trim | nindent 12 }}
            - --announce=$(POD).{{ $service }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- include "quorate.access" . | nindent 12 }}
            - {name: QUORATE_CLUSTER_SECRET_FILE, value: /etc/quorate/auth/cluster-secret}
          ports:
            - {name: clients, containerPort: 7000}
            - {name: stand-in, containerPort: 7001}
            - {name: http, containerPort: 9100}
            - {name: links, containerPort: 17000}
            - {name: bus, containerPort: 17000, protocol: UDP}
          {{- include "quorate.server" .Values.nodes | nindent 10 }}
          volumeMounts: {{- include "quorate.secretMounts" . | nindent 12 }}
            - {name: data, mountPath: /var/lib/quorate}
            - {name: rings, mountPath: /run/rings}
            - {name: place, mountPath: /run/place, readOnly: true}
            {{- if .Values.auth.usersSecret }}
            - {name: users, mountPath: /etc/quorate/users, readOnly: true}
            {{- end }}
      volumes: {{- include "quorate.secretVolumes" (list . "password" "cluster-secret") | nindent 8 }}
        - name: rings
          emptyDir: {medium: Memory}
        - name: place
          emptyDir: {}
        {{- with .Values.auth.usersSecret }}
        - name: users
          secret: {secretName: {{ quote . }}}
        {{- end }}
        {{- if eq $topology.from "machine" }}
        - name: api
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
        {{- end }}
