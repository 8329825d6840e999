apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/component: feature-store}
  ports:
    - {name: client, port: 7400}
---
# The three voters of one shard.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: store
  replicas: 3
  ordinals: {start: 1}
  # A voter that starts waits for both other voters of its shard.
  podManagementPolicy: Parallel
  # Readiness is about reads. This gives a restarted node time to vote again before the next one stops.
  minReadySeconds: 10
  selector:
    matchLabels: &labels {app.kubernetes.io/component: feature-store}
  template:
    metadata:
      labels: *labels
    spec:
      # The store survives the loss of one pod, so no machine may hold two.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: *labels}}
          # A preference, so that a cluster with one zone can run the store. 'admin create-store' checks the result.
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: *labels}}
      containers:
        - name: trimfan
          image: trimfan
          args:
            - store
            - --id=$(POD_INDEX)
            - --members=$(STORE_MEMBERS)
            - --data-directory=/var/lib/trimfan/store
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          ports:
            - {name: http, containerPort: 7402}
          resources:
            requests: {cpu: 2, memory: 8Gi}
            limits: {memory: 8Gi}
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
          requests: {storage: 30Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/component: feature-store}
