# Headless, so that a gRPC client resolves every root and balances its calls over them.
apiVersion: v1
kind: Service
metadata:
  name: root
spec:
  clusterIP: None
  selector: {app.kubernetes.io/component: root}
  ports:
    - {name: http, port: 8080}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: root
spec:
  # Longer than clients cache DNS records, so they learn of a new root before the old ones terminate.
  minReadySeconds: 60
  strategy:
    rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}
  selector:
    matchLabels: &labels {app.kubernetes.io/component: root}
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
          args: [root, --id=$(POD_NAME), --port=8080, --advertise=$(POD_IP), --threads=4, --cache-megabytes=1024]
          env:
            # A fixed heap of 1 GB and twice the cache. A heap that grows under load takes page faults on the request path.
            - {name: TRIMFAN_ROOT_JAVA_OPTIONS, value: -Xms3g -Xmx3g}
          ports:
            - {name: http, containerPort: 8080}
          # No CPU limit: throttling pauses a process for most of a 120 ms deadline.
          resources:
            requests: {cpu: 4, memory: 10Gi}
            limits: {memory: 10Gi}
          lifecycle:
            # Keeps accepting connections until the removal of this endpoint has propagated. SIGTERM then drains.
            preStop:
              sleep: {seconds: 10}
      volumes:
        - name: credentials
          secret: {secretName: trimfan, defaultMode: 0440, items: [{key: root.json, path: credentials.json}]}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: root
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: root}
  minReplicas: 2
  maxReplicas: 20
  metrics:
    # Leaves room for the traffic of a root that fails.
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: 40}}
  # A new root fills its cache from the feature store, so roots are added gradually and removed late.
  behavior:
    scaleUp:
      policies: [{type: Percent, value: 50, periodSeconds: 60}]
    scaleDown:
      stabilizationWindowSeconds: 600
      policies: [{type: Pods, value: 1, periodSeconds: 120}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: root
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/component: root}
