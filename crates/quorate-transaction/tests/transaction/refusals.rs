//! A refusal carries its values, and the panic of a strategy affects only its request.

use std::hint::black_box;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output};

use quorate_transaction::RefusalReason::*;
use quorate_transaction::builtin::EXCHANGE_PROGRAM;
use quorate_transaction::{
    AccountMeta, Action, ActiveBuilder, Address, Instruction, Limits, PinnedState, Plan, RefusalReason, Strategy,
    StrategyInput, StrategyRegistry, TransactionBuilder, abort_on_panic_outside_strategies, defer_halt,
};
use quorate_types::{BuildError, Request};

use crate::fixture::*;

fn compute_depth(remaining_count: u64) -> u64 {
    if remaining_count == 0 { 0 } else { black_box(compute_depth(black_box(remaining_count - 1))) + 1 }
}

static SHARED_LOCK: std::sync::Mutex<()> = std::sync::Mutex::new(());

/// Spends most of its time and its deepest frames under the lock.
fn use_shared_lock() {
    defer_halt(|| {
        let _guard = SHARED_LOCK.lock();
        compute_depth(black_box(200));
    });
}

fn recurse_with_shared_lock(remaining_count: u64) {
    use_shared_lock();
    let frame = black_box([0_u8; 1024]);
    if remaining_count > 0 {
        recurse_with_shared_lock(remaining_count - 1);
    }
    black_box(&frame);
}

/// Panics in the method whose number is the first parameter byte. With 3, it overflows the stack.
struct Fragile;

impl Strategy for Fragile {
    fn get_name(&self) -> &str {
        "fragile"
    }

    fn get_version(&self) -> u16 {
        2
    }

    fn validate_input(&self, input: StrategyInput<'_>) -> Result<(), String> {
        assert!(input.parameters != [0], "validation failed");
        match input.parameters {
            [3] => _ = compute_depth(u64::MAX),
            [4] => loop {
                std::hint::spin_loop();
            },
            [5] => loop {
                std::thread::park();
            },
            [6] => _ = std::thread::spawn(|| compute_depth(u64::MAX)).join(),
            [7] => loop {
                use_shared_lock();
            },
            [8] => recurse_with_shared_lock(u64::MAX),
            _ => {}
        }
        Ok(())
    }

    fn get_compute_unit_limit(&self, input: StrategyInput<'_>) -> u32 {
        assert!(input.parameters != [1], "limit failed");
        10_000
    }

    fn build_plan(&self, input: StrategyInput<'_>, _: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        panic!("plan {:?} failed", input.parameters)
    }
}

fn create_fragile_action(method: u8) -> Action {
    Action::Custom { strategy: "fragile".into(), version: 2, addresses: vec![], parameters: vec![method].into() }
}

fn create_active_builder() -> ActiveBuilder {
    let mut registry = StrategyRegistry::new();
    registry.register(Fragile).unwrap();
    ActiveBuilder::new(TransactionBuilder::new(get_fee_payers(), 8, 150, Limits::default(), registry).unwrap())
}

/// Returns the refusal of `request` and its detail, and checks that the next request of the batch builds.
fn build_refusal(request: &Request) -> (RefusalReason, String) {
    let (builder, valid_request) =
        (create_active_builder(), create_request(&create_liquidation(), &Default::default()));
    let results = builder.build_batch(&[request, &valid_request], &create_window(&[]));
    let [Err(BuildError::Refused(reason)), Ok(_)] = results[..] else { panic!("results={results:?}") };
    assert_eq!(builder.find_refusal_detail(request.key, QuorumTimeout), None);
    (reason, builder.find_refusal_detail(request.key, reason).unwrap())
}

#[test]
fn refusal_detail_has_the_values() {
    let accounts = (200..240).map(|byte| AccountMeta::new(Address::new_from_array([byte; 32]), false)).collect();
    let instructions = vec![Instruction { accounts, ..create_instruction(EXCHANGE_PROGRAM, &[]) }];
    let cases = [
        (create_transfers(get_fee_payer_address(0), &[OWNER]), AccountNotFound, format!("account {OWNER} does not")),
        (create_transfers(get_fee_payer_address(0), &[POSITION]), InvalidAccount, format!("{POSITION} is not an")),
        (
            Action::Instructions { instructions, lookup_tables: vec![LOOKUP_TABLE] },
            TransactionTooLarge,
            "is 1575;".into(),
        ),
        (Action::Liquidation { version: 1, position: PORTFOLIO }, InvalidAccount, format!("account {PORTFOLIO}")),
        (create_rebalance(&[(0, 6_000), (1, 3_000), (3, 1_000)]), PortfolioBalanced, format!("portfolio {PORTFOLIO}")),
        (create_rebalance(&[(9, 10_000)]), AccountNotFound, format!("mint {}", get_asset(9).mint)),
        (create_fragile_action(0), StrategyPanicked, "\"fragile\" version 2 panicked: validation failed".into()),
        (create_fragile_action(1), StrategyPanicked, "\"fragile\" version 2 panicked: limit failed".into()),
        (create_fragile_action(2), StrategyPanicked, "\"fragile\" version 2 panicked: plan [2] failed".into()),
    ];
    for (action, expected_reason, expected_text) in cases {
        let (reason, detail) = build_refusal(&create_request(&action, &Default::default()));
        assert!(reason == expected_reason && detail.contains(&expected_text), "reason={reason}, detail={detail}");
    }
    let stale_request = Request { pinned_slot: 7, ..create_request(&create_liquidation(), &Default::default()) };
    let (reason, detail) = build_refusal(&stale_request);
    assert!(reason == StalePin && detail.contains("is 7; this executor keeps slot 1000"), "detail={detail}");
}

const CHILD_VARIABLE: &str = "QUORATE_TEST_PANIC_CHILD";

/// Runs the test `name` in a process that has [`CHILD_VARIABLE`]. The shell disables the core dump.
fn run_child_test(name: &str) -> Output {
    let script = format!("ulimit -c 0; exec \"$0\" {name} --nocapture");
    let program = std::env::current_exe().unwrap();
    Command::new("sh").args(["-c", &script]).arg(program).env(CHILD_VARIABLE, "1").output().unwrap()
}

#[test]
fn only_a_panic_outside_a_strategy_aborts_the_process() {
    const SIGABRT: i32 = 6;
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        abort_on_panic_outside_strategies(|| true);
        let thread = std::thread::spawn(|| {
            let error = create_active_builder().load().validate(&create_fragile_action(0), &Default::default());
            panic!("survived {}", error.unwrap_err().code);
        });
        return drop(thread.join());
    }
    let output = run_child_test("only_a_panic_outside_a_strategy");
    assert_eq!(output.status.signal(), Some(SIGABRT), "output={output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("survived strategy_panicked"), "output={output:?}");
}

#[test]
fn call_that_never_returns_only_refuses_its_intent() {
    for (method, cause) in [(3, "overflowed its stack"), (4, "did not return"), (5, "did not return")] {
        let mut request = create_request(&create_liquidation(), &Default::default());
        request.body = quorate_transaction::encode_body(&create_fragile_action(method), &Default::default()).unwrap();
        let (reason, detail) = build_refusal(&request);
        // On a busy machine a call may time out before it overflows.
        let has_cause = detail.contains(cause) || detail.contains("did not return");
        assert!(reason == StrategyPanicked && has_cause, "method={method}, detail={detail}");
    }
}

#[test]
fn call_is_not_halted_while_it_defers_that() {
    let builder = create_active_builder().load();
    for method in [7, 8].repeat(5) {
        let error = builder.validate(&create_fragile_action(method), &Default::default()).unwrap_err();
        assert_eq!(error.code, "strategy_panicked");
        assert!(SHARED_LOCK.try_lock().is_ok(), "method={method}");
    }
}

#[test]
fn version_with_16_stuck_calls_gets_no_further_call() {
    let builder = create_active_builder().load();
    let validate = |method| builder.validate(&create_fragile_action(method), &Default::default());
    for _ in 0..16 {
        assert!(validate(2).is_ok());
        assert!(validate(3).is_err());
    }
    let error = validate(2).unwrap_err();
    assert_eq!((error.class, error.reason), (quorate_transaction::ErrorClass::StrategyDisabled, StrategyPanicked));
    assert!(error.message.contains("16 earlier calls have not returned"), "error={error}");
}

#[test]
#[should_panic(expected = "the overflow ends the process")]
fn known_issue_stack_overflow_on_a_thread_of_the_strategy_only_refuses_its_intent() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        _ = create_active_builder().load().validate(&create_fragile_action(6), &Default::default());
        std::process::exit(0);
    }
    assert!(run_child_test("known_issue_stack_overflow").status.success(), "the overflow ends the process");
}

#[test]
fn stack_overflow_outside_a_strategy_ends_the_process() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        create_active_builder().load().validate(&create_fragile_action(3), &Default::default()).unwrap_err();
        compute_depth(u64::MAX);
    }
    let output = run_child_test("stack_overflow_outside_a_strategy");
    assert!(String::from_utf8_lossy(&output.stderr).contains("has overflowed its stack"), "output={output:?}");
}
