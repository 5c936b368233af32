# One node. Substitute IMAGE, NODE_ID and ZONE with envsubst.
#
# Each node has its own StatefulSet, because it has its own Secret, and any node can be decommissioned.

apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node-${NODE_ID}
  namespace: zonemeta
spec:
  serviceName: nodes
  replicas: 1
  # With RollingUpdate, a new image would restart all zones at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: zonemeta, zonemeta/node-id: "${NODE_ID}"}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: zonemeta
        app.kubernetes.io/component: node
        zonemeta/node-id: "${NODE_ID}"
        zonemeta/zone: "${ZONE}"
    spec:
      nodeSelector: {topology.kubernetes.io/zone: "${ZONE}"}
      # Each node is its own failure domain, so no two may share a host.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: zonemeta, app.kubernetes.io/component: node}
      # SIGTERM transfers the node's leaders away, for up to 8 s.
      terminationGracePeriodSeconds: 20
      # The names of peers are complete, so the resolver can skip the search domains.
      dnsConfig:
        options: [{name: ndots, value: "1"}]
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      automountServiceAccountToken: false
      enableServiceLinks: false
      containers:
        - name: zonemeta
          image: ${IMAGE}
          args:
            - node
            - --config=/etc/zonemeta/node.toml
            - --data-directory=/var/lib/zonemeta/data
            - --runtime-dir=/run/zonemeta/node
            - --health-address=[::]:7402
            - --log-format=json
          ports:
            - {name: native, containerPort: 7400}
            - {name: heartbeats, containerPort: 7400, protocol: UDP}
            - {name: https, containerPort: 7401}
            - {name: health, containerPort: 7402}
          # Passes during recovery, a catch-up and a rebuild, however long they take, so no startup probe is needed.
          livenessProbe:
            httpGet: {path: /health/live, port: health}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health, port: health}
            periodSeconds: 2
            timeoutSeconds: 2
          # The node derives its worker count and its caches from the limits.
          resources:
            limits: {cpu: 4, memory: 16Gi}
            requests: {cpu: 4, memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/zonemeta, readOnly: true}
            - {name: data, mountPath: /var/lib/zonemeta}
            - {name: runtime, mountPath: /run/zonemeta}
      volumes:
        - name: credentials
          secret:
            secretName: node-${NODE_ID}
            defaultMode: 288 # 0440
        # The boot marker outlives a container. It outlives neither the pod nor the host's boot.
        - name: runtime
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
