# What all nodes share. docs/operations/containers.md describes the installation.

apiVersion: v1
kind: Namespace
metadata:
  name: zonemeta
  labels:
    pod-security.kubernetes.io/enforce: restricted
---
# Gives node N the name node-N-0.nodes.zonemeta.svc.cluster.local.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: zonemeta
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: zonemeta, app.kubernetes.io/component: node}
  ports:
    - {name: native, port: 7400}
    - {name: heartbeats, port: 7400, protocol: UDP}
    - {name: https, port: 7401}
---
# A drain of hosts evicts a node only while all others are ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: nodes
  namespace: zonemeta
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: zonemeta, app.kubernetes.io/component: node}
---
# Admits every port that requires a certificate. A pod's own host, and so the kubelet, reaches the health port regardless.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: authenticated-ports
  namespace: zonemeta
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: zonemeta}
  policyTypes: [Ingress]
  ingress:
    - ports:
        - {port: 7400}
        - {port: 7400, protocol: UDP}
        - {port: 7401}
