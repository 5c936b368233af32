# A tier of proxies at proxy.zonemeta.svc.cluster.local. Substitute IMAGE and ENDPOINTS with envsubst.

apiVersion: apps/v1
kind: Deployment
metadata:
  name: proxy
  namespace: zonemeta
spec:
  replicas: 3
  selector:
    matchLabels: {app.kubernetes.io/name: zonemeta, app.kubernetes.io/component: proxy}
  template:
    metadata:
      labels: {app.kubernetes.io/name: zonemeta, app.kubernetes.io/component: proxy}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: zonemeta, app.kubernetes.io/component: proxy}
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
      terminationGracePeriodSeconds: 45
      containers:
        - name: zonemeta
          image: ${IMAGE}
          args:
            - proxy
            - --credentials=/etc/zonemeta
            - --endpoint=${ENDPOINTS}
            - --listen-address=[::]:7400
            - --http-address=[::]:7401
            - --health-address=[::]:7402
            - --log-format=json
          ports:
            - {name: native, containerPort: 7400}
            - {name: https, containerPort: 7401}
            - {name: health, containerPort: 7402}
          # A deleted pod leaves the name at once, and serves until DNS caches of 30 s have expired.
          lifecycle:
            preStop:
              sleep: {seconds: 35}
          # Passes while the cluster is unreachable.
          livenessProbe:
            httpGet: {path: /health/live, port: health}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health, port: health}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            limits: {cpu: 2, memory: 2Gi}
            requests: {cpu: 2, memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/zonemeta, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: proxy
            defaultMode: 288 # 0440
---
apiVersion: v1
kind: Service
metadata:
  name: proxy
  namespace: zonemeta
spec:
  # The name has the address of each ready proxy, so clients can leave a silent one before its probe fails.
  clusterIP: None
  selector: {app.kubernetes.io/name: zonemeta, app.kubernetes.io/component: proxy}
  ports:
    - {name: native, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: proxy
  namespace: zonemeta
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: zonemeta, app.kubernetes.io/component: proxy}
