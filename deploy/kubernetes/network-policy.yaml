# trimfan's pods reach each other on every port. Other pods reach only the ports below.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: trimfan
spec:
  podSelector:
    matchLabels: &labels {app.kubernetes.io/name: trimfan}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector: {matchLabels: *labels}
        # Pods that run commands such as 'features load' and 'model deploy'.
        - podSelector: {matchLabels: {trimfan/operator: "true"}}
    # The roots' client API, which requires a token.
    - ports: [{port: 8080}]
    # Metrics. Name the namespace of your Prometheus here.
    - from:
        - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}
      ports: [{port: http}]
