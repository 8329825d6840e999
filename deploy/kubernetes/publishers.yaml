apiVersion: v1
kind: Service
metadata:
  name: publisher
spec:
  clusterIP: None
  # A standby copies the active publisher's rows before it is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/component: publisher}
  ports:
    - {name: stream, port: 7300}
---
# The active publisher and its standby. They have no disk; a StatefulSet gives them the stable names of --peers.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: publisher
spec:
  serviceName: publisher
  replicas: 2
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: &labels {app.kubernetes.io/component: publisher}
  template:
    metadata:
      labels: *labels
    spec:
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: *labels}}
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: *labels}}
      containers:
        - name: trimfan
          image: trimfan
          args:
            - publisher
            - --id=$(POD_NAME)
            - --port=7300
            - --admin-port=7301
            - --advertise=$(POD_NAME).publisher
            - --peers=publisher-0.publisher:7300,publisher-1.publisher:7300
            - --threads=4
          ports:
            - {name: http, containerPort: 7301}
          # About 6 million candidates of 1.4 kB.
          resources:
            requests: {cpu: 4, memory: 16Gi}
            limits: {memory: 16Gi}
      volumes:
        - name: credentials
          secret: {secretName: trimfan, defaultMode: 0440, items: [{key: leaf.json, path: credentials.json}]}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: publisher
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/component: publisher}
