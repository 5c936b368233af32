# Runs the command line where the names of the nodes resolve. Substitute IMAGE and ENDPOINTS with envsubst.

apiVersion: v1
kind: Pod
metadata:
  name: admin
  namespace: zonemeta
spec:
  terminationGracePeriodSeconds: 1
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
      command: [sleep, infinity]
      env:
        - {name: ZONEMETA_ENDPOINT, value: "${ENDPOINTS}"}
        - {name: ZONEMETA_CREDENTIALS, value: /etc/zonemeta}
        - {name: ZONEMETA_INVENTORY, value: /tmp/inventory.toml}
      resources:
        limits: {memory: 1Gi}
        requests: {cpu: 100m, memory: 128Mi}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: credentials, mountPath: /etc/zonemeta, readOnly: true}
        - {name: temporary, mountPath: /tmp}
  volumes:
    - name: credentials
      secret:
        secretName: administrator
        defaultMode: 288 # 0440
    - name: temporary
      emptyDir: {}
