apiVersion: v1
kind: Service
metadata:
  name: leaf
spec:
  clusterIP: None
  # Roots connect to a leaf before it is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/component: leaf-pool}
  ports:
    - {name: frames, port: 7100}
---
# The leaves of all partitions. They have no disk; a StatefulSet gives them the stable IDs that partitions and canaries are assigned to.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leaf
spec:
  serviceName: leaf
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: &labels {app.kubernetes.io/component: leaf-pool}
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
            - --port=7100
            - --admin-port=7101
            - --relay-port=7700
            - --advertise=$(POD_IP)
            - --threads=2
            # The tables: about 6 million rows of 340 bytes, for all versions together.
            - --row-cache-megabytes=2304
          env:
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
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: leaf
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: leaf}
  # Three for each partition, one per zone. Below two each and one more, a failed leaf cannot be replaced.
  minReplicas: 6
  maxReplicas: 40
  metrics:
    # Leaves room for the frames of a zone that fails, and for a table's load.
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: 40}}
  behavior:
    # A rollout doubles the leaves' CPU time for up to a minute or two, and needs no more of them.
    scaleUp:
      stabilizationWindowSeconds: 120
      policies: [{type: Percent, value: 25, periodSeconds: 120}]
    # The highest ordinal goes, whatever its partition. The pool makes up for it before the next one does.
    scaleDown:
      stabilizationWindowSeconds: 1800
      policies: [{type: Pods, value: 1, periodSeconds: 300}]
---
# Any two leaves may be the only replicas of a partition.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leaf
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/component: leaf-pool}
