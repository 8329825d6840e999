apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/component: store}
  ports:
    - {name: client, port: 6379}
---
# Three shards with one replica each.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: store
  replicas: 6
  ordinals: {start: 1}
  # Each node waits for a majority of the others.
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels {app.kubernetes.io/component: store}
  template:
    metadata:
      labels: *labels
    spec:
      # The store survives the loss of one pod, so no machine may hold two.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: *labels}}
      containers:
        - name: trimfan
          image: trimfan
          args:
            - store
            - --id=$(POD_INDEX)
            - --members=store-1.store:6379,store-2.store:6379,store-3.store:6379,store-4.store:6379,store-5.store:6379,store-6.store:6379
            - --replicas=1
            - --data-directory=/var/lib/trimfan/store
            # Half of the memory, because a replica's synchronization forks the server. A full store refuses writes.
            - --server-option=maxmemory 4gb
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: TRIMFAN_FEATURE_STORE_PASSWORD
              valueFrom: {secretKeyRef: {name: trimfan, key: store-password}}
          ports:
            - {name: http, containerPort: 6381}
          resources:
            requests: {cpu: 2, memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/trimfan}
      volumes:
        # A store node reads only the TLS section.
        - name: credentials
          secret: {secretName: trimfan, defaultMode: 0440, items: [{key: score.json, path: credentials.json}]}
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
    matchLabels: {app.kubernetes.io/component: store}
