apiVersion: v1
kind: Service
metadata:
  name: leaf
spec:
  clusterIP: None
  # Roots connect to a leaf before it is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/component: leaf}
  ports:
    - {name: frames, port: 7100}
---
# The replicas of one partition. They have no disk; a StatefulSet gives them the stable IDs that canaries are assigned to.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leaf
spec:
  serviceName: leaf
  replicas: 2
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: &labels {app.kubernetes.io/component: leaf}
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
            - leaf
            - --id=$(POD_NAME)
            - --partition=$(PARTITION)
            - --port=7100
            - --admin-port=7101
            - --relay-port=7700
            - --advertise=$(POD_IP)
            - --threads=2
            # The tables: about 6 million rows of 340 bytes, for all versions together.
            - --row-cache-megabytes=2304
          env:
            - name: PARTITION
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['partition']"}}
            # The heap holds only models. Raise it for model files above about 50 MB.
            - {name: TRIMFAN_LEAF_JAVA_OPTIONS, value: -Xmx512m}
          ports:
            - {name: http, containerPort: 7101}
          # The tables, the heap, as much again to import a model, and 512Mi for the JVM.
          resources:
            requests: {cpu: 2, memory: 4Gi}
            limits: {memory: 4Gi}
      volumes:
        - name: credentials
          secret: {secretName: trimfan, defaultMode: 0440, items: [{key: leaf.json, path: credentials.json}]}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leaf
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/component: leaf}
