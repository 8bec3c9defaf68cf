# UNTESTED: these manifests have never been applied. They are one region; apply them in each, with its own
# name in place of us-east. Pods in all regions must be able to resolve and reach each other's names.
# The secret is a node's folder from "regionfast cert node", for *.regionfast.us-east.svc.cluster.local.
apiVersion: v1
kind: Service
metadata: {name: regionfast, namespace: us-east}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes must find each other in order to become ready
  selector: {app: regionfast}
  ports: [{name: nodes, port: 7400}, {name: sql, port: 5432}, {name: http, port: 7480}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: regionfast, namespace: us-east}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: regionfast}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: regionfast, namespace: us-east}
spec:
  serviceName: regionfast
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: regionfast}}
  template:
    metadata: {labels: {app: regionfast}}
    spec:
      terminationGracePeriodSeconds: 40
      securityContext: {fsGroup: 65532}
      containers:
        - name: regionfast
          image: regionfast
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          args:
            - start
            - --region=us-east
            - --certs=/certs
            - --memory=12GiB
            - --listen=0.0.0.0:7400
            - --sql=0.0.0.0:5432
            - --http=0.0.0.0:7480
            - --advertise=$(POD).regionfast.us-east.svc.cluster.local:7400
            - --join=regionfast-0.regionfast.us-east.svc.cluster.local:7400,regionfast-0.regionfast.us-central.svc.cluster.local:7400,regionfast-0.regionfast.eu-west.svc.cluster.local:7400
          resources: {requests: {cpu: "8", memory: 16Gi}, limits: {memory: 16Gi}}
          readinessProbe: {httpGet: {path: /health/ready, port: 7480}, periodSeconds: 2}
          volumeMounts: [{name: data, mountPath: /data}, {name: certs, mountPath: /certs, readOnly: true}]
      volumes: [{name: certs, secret: {secretName: regionfast-node, defaultMode: 0440}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Ti}}}
