apiVersion: v2
name: quorate
description: A Redis-Cluster-compatible store that never loses an acknowledged write
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.28.0-0"
