apiVersion: v1
kind: Service
metadata:
  name: registry
spec:
  clusterIP: None
  # Members must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/component: registry}
  ports:
    - {name: client, port: 2181}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: registry
spec:
  serviceName: registry
  replicas: 3
  ordinals: {start: 1}
  # With no leader, each member waits for all the others.
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels {app.kubernetes.io/component: registry}
  template:
    metadata:
      labels: *labels
    spec:
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: *labels}}
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: *labels}}
      containers:
        - name: trimfan
          image: trimfan
          args:
            - registry
            - --id=$(POD_INDEX)
            - --port=2181
            - --members=registry-1.registry:2888:3888:7101,registry-2.registry:2888:3888:7101,registry-3.registry:2888:3888:7101
            - --data-directory=/var/lib/trimfan/registry
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          ports:
            - {name: http, containerPort: 7101}
          resources:
            requests: {cpu: 500m, memory: 4Gi}
            limits: {memory: 4Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/trimfan}
      volumes:
        - name: credentials
          secret: {secretName: trimfan, defaultMode: 0440, items: [{key: admin.json, path: credentials.json}]}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: registry
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/component: registry}
