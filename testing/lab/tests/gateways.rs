//! A crowd that comes through gateways is recorded and checked like any client.

mod running;

#[test]
fn a_crowd_reserves_and_confirms_every_seat_once_through_three_gateways() {
    let report = running::run(include_str!("gateways.toml"));
    assert_eq!(report["flash_sold"], 1.0);
    for figure in ["flash_pause_ms", "flash_1_confirmed_p99_ms", "flash_1_answers_per_gateway_cpu_s"] {
        assert!(report[figure].as_f64().is_some_and(|it| it < f64::MAX), "{figure} is {}", report[figure]);
    }
}
