//! The batches that the model runs. `send` takes a home, the ID's Raft group and the parts.

use std::time::Duration;

use super::Scenario;

#[test]
fn one_batch() {
    Scenario::new(2, 3).send(0, 0, "add balance@1 1, emit credited@0").check();
}

#[test]
fn one_batch_after_an_election() {
    Scenario::new(2, 2).after_an_election().send(0, 0, "add balance@1 1, emit credited@0").check();
}

#[test]
fn one_batch_with_its_id_and_its_event_away() {
    Scenario::new(2, 2)
        .send(0, 1, "if order@1 absent, put order@1 paid, put copy@0 paid, emit paid@1")
        .check();
}

#[test]
fn one_batch_on_three_partitions() {
    Scenario::new(3, 0)
        .send(0, 1, "if order@1 absent, put order@1 paid, put copy@0 paid, emit paid@2")
        .check();
}

#[test]
fn one_batch_with_a_short_deadline() {
    Scenario::new(2, 2)
        .send(0, 0, "put order@1 paid, emit paid@1")
        .timeout(Duration::from_millis(100))
        .check();
}

#[test]
fn one_claim_at_two_homes() {
    Scenario::new(3, 0)
        .send(0, 0, "if claim@1 absent, put claim@1 ann, emit claimed@0")
        .copy_to(2)
        .check();
}

#[test]
fn a_failed_condition_and_the_write_that_it_lacked() {
    Scenario::new(2, 2)
        .send(0, 1, "if order@1 present, put order@1 refunded, emit refunded@0")
        .send(1, 1, "put order@1 paid")
        .check();
}

#[test]
fn one_key_with_events_elsewhere() {
    Scenario::new(2, 1)
        .send(0, 0, "read order@0, put order@0 paid, emit paid@1")
        .send(1, 1, "read order@0, put order@0 shipped, emit shipped@1")
        .check();
}

#[test]
fn write_skew() {
    Scenario::new(2, 0)
        .send(0, 0, "if bob@1 absent, put ann@0 off")
        .send(1, 1, "if ann@0 absent, put bob@1 off")
        .check();
}

#[test]
fn escrow_adds_of_which_the_balance_covers_one() {
    Scenario::new(3, 0)
        .send(0, 0, "add balance@1 1")
        .send(1, 0, "escrow balance@1 -1 floor 0, emit paid-ann@0")
        .send(2, 2, "escrow balance@1 -1 floor 0, emit paid-bob@2")
        .check();
}

#[test]
fn an_unbounded_add_against_an_escrow_add() {
    Scenario::new(2, 0)
        .send(0, 0, "escrow balance@1 -1 floor -1, emit paid@0")
        .send(1, 1, "add balance@1 -1, emit charged@0")
        .check();
}

#[test]
fn an_audit_of_shared_adds() {
    Scenario::new(3, 0)
        .send(0, 0, "add ann@0 -1, add bob@1 1")
        .send(1, 1, "read ann@0, read bob@1")
        .send(2, 2, "add bob@1 10")
        .check();
}

#[test]
fn three_batches_in_a_ring() {
    Scenario::new(3, 0)
        .send(0, 0, "read a@0, put a@0 first, put b@1 first")
        .send(1, 1, "read b@1, put b@1 second, put c@2 second")
        .send(2, 2, "read c@2, put c@2 third, put a@0 third")
        .check();
}

#[test]
fn one_batch_with_a_remote_coordinator() {
    Scenario::new(2, 2).send(0, 0, "add balance@1 1, emit credited@0").via(1).check();
}

#[test]
fn a_remote_coordinator_after_an_election_at_home() {
    Scenario::new(2, 1)
        .after_an_election()
        .send(0, 0, "if order@1 absent, put order@1 paid, emit paid@0")
        .via(1)
        .check();
}

#[test]
fn a_remote_coordinator_with_the_id_on_a_third_partition() {
    Scenario::new(3, 1)
        .send(0, 2, "if order@1 absent, put order@1 paid, emit paid@0")
        .via(1)
        .check();
}

#[test]
fn a_remote_coordinator_and_a_rival_with_an_intent_at_its_home() {
    Scenario::new(2, 0)
        .send(0, 0, "if bob@1 absent, put ann@0 off")
        .send(0, 0, "if ann@0 absent, put bob@1 off")
        .via(1)
        .send(1, 1, "if bob@1 absent, put ann@0 on")
        .check();
}

#[test]
fn two_batches_whose_votes_carry_watermarks() {
    Scenario::new(2, 1)
        .send(0, 0, "put first@1 paid")
        .then()
        .send(0, 0, "put ann@1 paid, emit ann@0")
        .send(0, 0, "put bob@1 paid, emit bob@0")
        .check();
}

#[test]
fn a_remote_coordinator_that_relies_on_watermarks() {
    Scenario::new(2, 0)
        .send(0, 0, "put first@1 paid")
        .via(1)
        .then()
        .send(0, 0, "put ann@1 paid, emit ann@0")
        .via(1)
        .send(0, 0, "put bob@1 paid, emit bob@0")
        .via(1)
        .check();
}
