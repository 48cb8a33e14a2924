# Prometheus alert rules for a member's gateway, whose --admin address is scraped as the job "tidewater-gateway".
groups:
  - name: tidewater-gateway
    rules:
      - alert: TidewaterGatewayDown
        expr: up{job="tidewater-gateway"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The gateway {{ $labels.instance }} does not answer, so messages wait in its inbox. Read its log, and start it again."}

      - alert: TidewaterGatewayUnhealthy
        expr: tidewater_gateway_healthy == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The gateway {{ $labels.instance }} can't reach the network, has its key refused, or is late. Its /health says which."}
