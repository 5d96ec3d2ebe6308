import json,sys
for f in sys.argv[1:]:
    r=json.load(open(f))
    ks='violations tap_to_gate_p50_ms tap_to_gate_p99_ms tap_to_gate_held_p50_ms tap_to_gate_claimed_p50_ms tap_to_answer_assortment_p50_ms answer_to_receipt_p50_ms scan_to_gate_p99_ms device_syncs_per_action false_refusals busiest_host_cpu_share sales_claimed_share converged at_rest edits_per_s gate_syncs_per_action disk_written_mb_per_s backlog_received_s backlog_visible_s leaked_units slow_by_rights_share slow_by_till_share slow_by_receipt_share slow_by_gate_share server_syncs_per_sale missed'.split()+[k for k in r if 'per_row' in k or k in ('cores_gates','cores_tills','cores_servers','cores_lab') or k.startswith('proxy_late') or k in('cuts_per_s','rows_per_s','server_cpu_us_per_sale')]
    print(f,' '.join(f"{k.replace('tap_to_','')}={round(r[k],2) if isinstance(r.get(k),float) else r.get(k)}" for k in ks))
