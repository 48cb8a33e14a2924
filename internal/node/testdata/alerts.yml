# Cases for `promtool test rules`.
rule_files: [../../../deploy/alerts.yml, ../../../deploy/gateway-alerts.yml]
tests:
  - name: Of two observers that have restarted, one never gets a block.
    interval: 15s
    input_series:
      - {series: 'tidewater_condition{job="tidewater",instance="stuck",condition="catching_up"}', values: 1x60}
      - {series: 'tidewater_condition{job="tidewater",instance="stuck",condition="healthy"}', values: 0x60}
      - {series: 'tidewater_condition{job="tidewater",instance="back",condition="catching_up"}', values: 1x3 0x56}
      - {series: 'tidewater_condition{job="tidewater",instance="back",condition="healthy"}', values: 0x3 1x56}
      - {series: 'tidewater_final_height{job="tidewater",instance="back"}', values: _x4 100+15x56}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TidewaterNotCurrent",instance="stuck"}', value: 1}
  - name: One relay is on its standby, one has lost its standby, and one has never had any.
    interval: 15s
    input_series:
      - {series: 'tidewater_on_standby{job="tidewater",instance="on"}', values: 1x60}
      - {series: 'tidewater_standby_expected{job="tidewater",instance="lost"}', values: 1x60}
      - {series: 'tidewater_standby_ready{job="tidewater",instance="lost"}', values: 0x60}
      - {series: 'tidewater_standby_expected{job="tidewater",instance="single"}', values: 0x60}
      - {series: 'tidewater_standby_ready{job="tidewater",instance="single"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="TidewaterOnStandby",instance="on"}', value: 1}
          - {labels: '{alertname="TidewaterNoStandby",instance="lost"}', value: 1}
  - name: One network is on an old protocol version, and one on the newest.
    interval: 15s
    input_series:
      - {series: 'tidewater_protocol_version{job="tidewater",instance="old"}', values: 3x60}
      - {series: 'tidewater_supported_version{job="tidewater",instance="old"}', values: 5x60}
      - {series: 'tidewater_protocol_version{job="tidewater",instance="new"}', values: 5x60}
      - {series: 'tidewater_supported_version{job="tidewater",instance="new"}', values: 5x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="TidewaterOldProtocol",instance="old"}', value: 1}
  - name: One gateway is down, one is unhealthy, and one is well.
    interval: 15s
    input_series:
      - {series: 'up{job="tidewater-gateway",instance="down"}', values: 0x20}
      - {series: 'tidewater_gateway_healthy{job="tidewater-gateway",instance="late"}', values: 0x20}
      - {series: 'tidewater_gateway_healthy{job="tidewater-gateway",instance="well"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidewaterGatewayDown",instance="down"}', value: 1}
          - {labels: '{alertname="TidewaterGatewayUnhealthy",instance="late"}', value: 1}
