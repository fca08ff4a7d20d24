{{- /* The mistakes that the schema cannot see. */}}
{{- $name := include "quorate.name" . }}
{{- $count := int (include "quorate.nodeCount" .) }}
{{- if not (regexMatch "^[a-z][-a-z0-9]{0,45}$" $name) }}
{{- fail (printf "the name %s must begin with a letter, and have at most 46 letters, digits and dashes" $name) }}
{{- end }}
{{- if and .Values.tls.clientCertificates (not .Values.tls.secret) }}
{{- fail "tls.clientCertificates needs tls.secret" }}
{{- end }}
{{- with .Values.topology }}
{{- if not (or (eq .from "nowhere") .zoneLabel .rackLabel) }}
{{- fail "topology needs a zoneLabel or a rackLabel, unless topology.from is nowhere" }}
{{- end }}
{{- end }}
{{- if not (or .Values.replicas .Values.spares) }}
{{- fail "with no replicas, spares must be 1 or more, or no node could hand its shard over" }}
{{- end }}
{{- range $component, $values := pick .Values "nodes" "gateways" }}
{{- if lt (int (include "quorate.mebibytes" $values.memory)) 256 }}
{{- fail (printf "%s.memory must be 256Mi or more" $component) }}
{{- end }}
{{- end }}
{{- with .Values.nodes }}
{{- if and (not .settings.maxmemory) (lt (mul 10 (include "quorate.mebibytes" .disk)) (mul 32 (include "quorate.mebibytes" .memory))) }}
{{- fail "nodes.disk must be 3.2 times nodes.memory or more, unless nodes.settings has a maxmemory" }}
{{- end }}
{{- end }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (print $name "-node") }}
{{- $replicas := get .metadata.annotations "quorate/replicas" }}
{{- if ne $replicas (toString $.Values.replicas) }}
{{- fail (printf "replicas cannot change, and must stay %s" $replicas) }}
{{- end }}
{{- if ne (get .metadata.annotations "quorate/tls") (not (empty $.Values.tls.secret) | toString) }}
{{- fail "an upgrade cannot turn TLS on or off, since such nodes cannot replicate with the others. Uninstall the release, which keeps its data, and install it again" }}
{{- end }}
{{- $disk := (first .spec.volumeClaimTemplates).spec.resources.requests.storage }}
{{- if ne (include "quorate.mebibytes" $disk) (include "quorate.mebibytes" $.Values.nodes.disk) }}
{{- fail (printf "Kubernetes does not let nodes.disk change from %s while the StatefulSet exists. Enlarge the claims, run `kubectl -n %s delete statefulset %s-node --cascade=orphan`, which leaves the pods running, and upgrade again" $disk $.Release.Namespace $name) }}
{{- end }}
{{- if and (lt $count (int .spec.replicas)) (ne $count (int $.Values.shrinkTo)) }}
{{- fail (printf "this would remove the pods from %s-node-%d on, all at once. Drain them first, and then set shrinkTo=%d" $name $count $count) }}
{{- end }}
{{- end }}
