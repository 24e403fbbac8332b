# How each promise is checked

**Of [the first 250 promises](../promise-list.md), 72 are checked, 176 in part, and 2 not at all.** [The recorded check](../../crates/testing/promises/README.md)
covers 160, and named tests 84. The mapping is model-labelled and was made by reading. Apart from the rows that say *by hand*, nothing was run for it but a script that found each test's name.

- A *rule* is one of `verdict.go`. A *borrowed* rule was written for another promise, and counts in a run that has the feature. An *episode* is a fault
  under which all rules must hold. These rows follow the check's own tables, and its rules' code was not read again. One run has only some episodes and features.
- Named tests were opened, but not all of their helpers. Of the libraries' *suite* and of Kafka's, only the cases' names and descriptions were read.
- *In part* means that what the row names was not seen to assert every clause, such as a time, a limit, or each library. Other tests may assert more.
  None were sought for a promise that the recorded check covers.
- The last column has [the known issues](../../docs/known-issues.md) that break the promise, or come nearest to it, judged from their rows.

| promise | extent | by | known issues |
|--:|---|---|---|
| 1 | checked | rule `lost`, `record-lost`, `transaction-lost` | 1611 |
| 2 | checked | rule `torn`, `table-differs`, `cycle`, `snapshot` and more |  |
| 3 | checked | rule `gap`, `replicas-differ`, `delivery-differs`, `event-order` and more |  |
| 4 | checked | rule `stale-read`, `two-winners`, `false-abort`, `version-of-two-sums` |  |
| 5 | checked | rule `no-majority`, `applied-twice`, `record-twice` | 1111 |
| 6 | checked | episode `kill`, `pause`, `isolate`, `minority` and more |  |
| 7 | checked | rule `answers-before-catching-up`, `sole-writer`; episode `empty-disk`, `old-disk`, `empty-disk-trap`, `old-disk-trap` and more |  |
| 8 | checked | rule `lost`, `record-lost`, `transaction-lost`, `retained-bytes` and more | 1611 |
| 9 | checked | rule `lost`; episode `kill-all`, `power-one`, `power-all`, `change-settings` and more |  |
| 10 | checked | rule `read-uncommitted`, `delivery-differs` |  |
| 11 | checked | episode `empty-disk`, `old-disk`, `empty-disk-trap`, `old-disk-trap` and more | 1611 |
| 12 | checked | rule `invented`, `invented-change`, `read-uncommitted` |  |
| 13 | in part | episode `damage`, `damage-trap`, `failing-disk` |  |
| 14 | in part | episode `damage-all-events` |  |
| 15 | in part | rule `producer-stuck-after-loss`, `lost-node-returns` | 477 |
| 16 | in part | rule `trust-leaves-down`; episode `trust-sound-disks` | 2211 |
| 17 | checked | rule `torn`, `table-differs` |  |
| 18 | checked | rule `rolled-back`, `read-uncommitted`, `delivery-differs` |  |
| 19 | checked | rule `rolled-back` |  |
| 20 | checked | rule `cycle`, `wrong-sum`, `condition-order` |  |
| 21 | checked | rule `stale-read`, `cycle` |  |
| 22 | checked | rule `stale-read`, `stale-end` |  |
| 23 | checked | rule `key-order`, `condition-order` |  |
| 24 | in part | rule `wrongly-invalid` |  |
| 25 | checked | rule `gap` |  |
| 26 | checked | rule `replicas-differ`, `delivery-differs`, `receipt`, `sole-writer` |  |
| 27 | checked | rule `event-order`, `change-order` |  |
| 28 | checked | rule `stale-end` |  |
| 29 | checked | rule `table-differs` |  |
| 30 | in part | rule `retention`, `retained-bytes`, `retained-age` | 3301, 4000 |
| 31 | in part | rule `gap` |  |
| 32 | checked | rule `start-by-time` | 2603 |
| 33 | in part | rule `misplaced` |  |
| 34 | checked | rule `stale-read` |  |
| 35 | checked | rule `two-winners`, `version-of-two-sums` |  |
| 36 | checked | rule `false-abort` |  |
| 37 | checked | rule `version-reused` |  |
| 38 | in part | rule `invented-change`, `wrong-sum`, `live-sum` |  |
| 39 | in part | rule `expired-early` | 3104 |
| 40 | in part | rule `outlived-ttl`, `ttl-starts-late` | 1610, 1613 |
| 41 | in part | rule `clock-stops-writes`; episode `clocks` |  |
| 42 | in part | episode `power-all` |  |
| 43 | checked | rule `no-majority` |  |
| 44 | checked | rule `late` |  |
| 45 | checked | rule `applied-twice`, `sole-writer` | 1111 |
| 46 | in part | rule `receipt`, `retries-disagree` |  |
| 47 | in part | rule `rolled-back` | 2651 |
| 48 | in part | rule `window`, `runs-after-too-old` | 1610 |
| 49 | checked | rule `id-reused` |  |
| 50 | in part | rule `inspect-stale`, `runs-after-too-old` | 2651 |
| 51 | checked | rule `grpc-status` |  |
| 52 | in part | rule `invented-change`, `table-differs`, `change-order` |  |
| 53 | checked | rule `stale-change-end` |  |
| 54 | in part | rule `invented-change`, `expired-early` | 1613 |
| 55 | checked | rule `scan`, `live-sum` |  |
| 56 | checked | `an_export_is_complete_or_fails_if_nodes_die_in_the_middle`, `an_import_that_was_killed_with_a_node_can_be_run_again`, `a_row_is_not_exported_with_a_time_by_which_an_import_would_end_it` | 1112 |
| 57 | in part | rule `position-stale` |  |
| 58 | in part | rule `skipped`, `processed-twice` |  |
| 59 | in part | rule `two-owners`, `unfenced` |  |
| 60 | checked | rule `processed-twice` |  |
| 61 | checked | `each_event_has_its_effect_or_its_dead_letter_while_nodes_and_members_fail_under_load`, `a_replay_that_is_killed_again_and_again_replays_each_letter_once` |  |
| 62 | in part | rule `lag-ledger`, `lag-mailer` |  |
| 63 | in part | rule `occupied-group` |  |
| 64 | checked | rule `record-lost` |  |
| 65 | in part | rule `record-twice`, `record-order`, `record-refused`, `producer-stuck` | 2314 |
| 66 | in part | rule `kafka-delivery-differs` |  |
| 67 | in part | rule `kafka-offsets` |  |
| 68 | in part | rule `skipped`, `lag-mailer`, `kafka-position` |  |
| 69 | in part | rule `deleted-records` |  |
| 70 | in part | rule `compaction`, `compacted-unreadable`, `live-keys` | 3301 |
| 71 | in part | [Kafka's conformance suite](../../crates/testing/kafka-clients/conformance/src/main.rs) |  |
| 72 | in part | rule `http-status` |  |
| 73 | in part | rule `http-gap` |  |
| 74 | in part | `a_failure_has_its_own_exit_code_and_says_that_nothing_was_written`, `the_command_says_that_an_outcome_is_unknown_and_how_to_learn_it` |  |
| 75 | in part | suite `request_ids`, suite `aborts`, suite `backlog` |  |
| 76 | in part | rule `dropped-name-served`, `dropped-stream-fetched` | 2313 |
| 77 | in part | rule `map-change`, `name-unknown` | 2313 |
| 78 | checked | rule `stuck`; episode `kill`, `pause`, `isolate`, `minority` |  |
| 79 | in part | rule `replica-behind`, `stays-down`; episode `empty-disk`, `old-disk` |  |
| 80 | in part | episode `kill`, `pause` |  |
| 81 | in part | rule `bystander-stuck`, `stuck-behind-blocked-port`; episode `minority`, `blocked-port`, `no-majority` | |
| 82 | in part | rule `stays-down`; episode `kill`, `pause`, `isolate`, `one-way-cut` and more |  |
| 83 | in part | rule `restart-waits`; episode `restart-while-down` |  |
| 84 | in part | rule `empty-directory-serves`; episode `empty-disk`, `ancient-disk`, `no-volume`, `replace-every-disk` |  |
| 85 | in part | rule `clones-both-run`; episode `clone` |  |
| 86 | in part | rule `full-disk-stops-majority`; episode `full-disk`, `disk-limit`, `flickering-room` | 478 |
| 87 | in part | episode `overload` |  |
| 88 | in part | rule `memory` | 2112, 2152, 2213 |
| 89 | in part | rule `crash`, `failed-sync-ignored`; episode `sick-disk`, `failing-disk` |  |
| 90 | in part | `leaders_leave_a_slow_disk_and_come_back_when_it_is_well`, `a_slow_follower_delays_no_write` |  |
| 91 | in part | rule `command-fails`, `move-ends-scan`; episode `replace-node`, `drain`, `forget-while-moving`, `move-in-scan` | 1113 |
| 92 | in part | rule `removed-node-runs`, `replaced-disk-returns` |  |
| 93 | in part | rule `clean-stop`; episode `rolling-restart` |  |
| 94 | in part | rule `status`; episode `stop-once-healthy` |  |
| 95 | checked | `a_directory_that_a_later_release_has_marked_is_refused`, `a_newer_format_is_refused_and_left_alone`, `directories_open_whole` |  |
| 96 | not checked | No test runs at that size. It was [measured](forty-machines-again.md). |  |
| 97 | in part | rule `backup-torn`, `backup-lacks` |  |
| 98 | in part | rule `backup-torn`, `restored-ids`, `restore-fails` |  |
| 99 | in part | rule `backup-fails`; episode `backup` | |
| 100 | in part | rule `no-token` |  |
| 101 | in part | rule `rights` | 2111 |
| 102 | in part | rule `private-ids` |  |
| 103 | in part | rule `revoked-token` |  |
| 104 | in part | `requests_and_bytes_are_held_to_their_rates`, `a_flood_from_one_address_evicts_only_its_own` |  |
| 105 | in part | `each_administrative_command_is_logged_as_begun_and_then_as_done`, `the_commands_make_users_and_the_audit_log_tells_of_it_with_no_secret`, `a_reload_takes_a_sound_set_and_keeps_the_old_one_otherwise` |  |
| 106 | checked | `mistakes_and_other_web_pages_are_refused_and_change_nothing`, `the_console_shows_hostile_keys_events_and_names_as_plain_text` |  |
| 107 | checked | `every_console_block_prints_what_it_shows`, `every_block_in_the_docs_is_tested_or_says_that_it_is_not` |  |
| 108 | in part | borrowed `lost`, `torn`, `cycle`, `stale-read` |  |
| 109 | in part | By hand, on real processes. No test that was found changes `--raft-groups` at a restart. |  |
| 110 | in part | borrowed `backup-torn`, `backup-lacks`, `restored-ids` | 2510 |
| 111 | in part | `a_backup_that_was_taken_in_a_doubt_is_restored_to_other_raft_groups` (expected to fail) |  |
| 112 | in part | episode `partial-cut` | |
| 113 | in part | `batches_that_wait_for_a_silent_partition_leave_room_for_the_rest` |  |
| 114 | checked | `empty_nodes_say_that_they_wait_and_found_one_cluster_on_the_operators_order` |  |
| 115 | in part | `a_node_refuses_a_founding_setting_that_its_cluster_does_not_have`, `a_node_refuses_to_start_with_the_log_of_another_cluster`, `a_directory_has_one_user_at_a_time` |  |
| 116 | in part | rule `empty-directory-serves` |  |
| 117 | in part | rule `replaced-disk-returns`, `replacement-keeps-number` |  |
| 118 | in part | rule `reboot-does-not-wait` |  |
| 119 | checked | episode `power-all` |  |
| 120 | checked | `a_disk_from_another_machine_is_trusted_only_if_its_original_is_gone`, `a_cluster_that_always_trusts_its_disks_needs_only_a_majority` |  |
| 121 | in part | `a_machine_that_is_resumed_from_a_snapshot_undoes_no_write`, `a_resumed_machine_undoes_no_write_if_only_its_hypervisor_knows` | 1611 |
| 122 | in part | `a_single_node_serves_by_itself_after_a_reboot_and_takes_no_second` |  |
| 123 | in part | episode `new-address` |  |
| 124 | in part | `one_survivor_brings_the_cluster_back_and_the_lost_nodes_stay_out`, `a_batch_that_the_recovery_tears_is_listed_with_its_key` |  |
| 125 | in part | `disk_snapshots_from_different_moments_tear_a_batch_which_is_reported_until_it_is_cleared` |  |
| 126 | in part | `events_that_no_replica_has_are_named_and_can_be_passed` |  |
| 127 | in part | borrowed `expired-early`, `retention`, `window` | 3104 |
| 128 | in part | borrowed `expired-early`, `outlived-ttl`, `stays-down` |  |
| 129 | in part | borrowed `expired-early`, `outlived-ttl` |  |
| 130 | in part | `with_unsynchronised_clocks_only_doubtful_keys_wait_and_each_error_names_the_clocks` |  |
| 131 | checked | `with_unsynchronised_clocks_only_doubtful_keys_wait_and_each_error_names_the_clocks`, `clocks_that_have_jumped_count_only_once_an_operator_accepts_them` |  |
| 132 | in part | borrowed `expired-early`, `outlived-ttl` |  |
| 133 | checked | `no_key_is_found_after_its_ttl_once_an_operator_says_that_all_were_paused` |  |
| 134 | in part | `following_clocks_that_are_a_little_ahead_ends_no_key_early` |  |
| 135 | checked | `a_minority_that_was_paused_with_most_of_its_neighbours_catches_up`, `a_woken_leader_that_knows_a_follower_to_be_down_gives_an_event_the_right_time` | 3003 |
| 136 | in part | rule `retained-age` |  |
| 137 | in part | rule `snapshot`, `count`, `version-of-two-sums` |  |
| 138 | in part | rule `snapshot` |  |
| 139 | in part | rule `garbled-cursor`, `garbled-live-cursor` |  |
| 140 | in part | rule `failover-ends-scan`, `move-ends-scan` | 1113 |
| 141 | in part | rule `page-size` |  |
| 142 | in part | `a_leader_that_has_held_a_batch_up_refuses_the_next_pause` |  |
| 143 | checked | rule `snapshot-shape` |  |
| 144 | checked | rule `snapshot-shape` |  |
| 145 | in part | rule `snapshot-shape` |  |
| 146 | in part | suite `ordered_scans` |  |
| 147 | in part | rule `key-split` |  |
| 148 | in part | rule `key-split`, `key-placement-undone` |  |
| 149 | in part | rule `key-split`, `stray-takes-stream` |  |
| 150 | in part | rule `former-hash` |  |
| 151 | in part | rule `transaction-lost`, `transaction-torn` | 2310, 3200 |
| 152 | in part | rule `transaction-rolled-back` |  |
| 153 | checked | rule `last-stable-offset` |  |
| 154 | checked | rule `transaction-event-order` |  |
| 155 | checked | rule `transaction-rolled-back`, `zombie-commits` |  |
| 156 | in part | rule `transaction-event-order`, `transaction-stale-end` | 2311 |
| 157 | in part | rule `staged-offset` |  |
| 158 | checked | `offsets_commit_only_if_no_member_may_have_read_the_old_ones` | 1220, 3251 |
| 159 | in part | `a_reset_fences_a_pending_offset`, `a_producer_that_outlives_a_restore_commits_nothing`, `a_transaction_that_lost_records_with_a_majority_commits_nothing` |  |
| 160 | in part | `a_full_node_stages_nothing_more_and_lets_open_transactions_end`, `an_abandoned_transaction_frees_its_memory_with_no_request` |  |
| 161 | in part | rule `transaction-limit` |  |
| 162 | in part | borrowed `skipped`, `lag-mailer` |  |
| 163 | in part | rule `partial-pattern` |  |
| 164 | in part | rule `instance-taken` |  |
| 165 | in part | rule `two-protocols` |  |
| 166 | in part | `a_kafka_member_commits_its_own_partition_beside_one_that_is_refused`, `a_commit_that_waits_on_a_closed_connection_does_not_undo_a_later_one` |  |
| 167 | in part | `a_group_with_no_members_starts_an_added_partition_at_its_first_event`, `a_tail_of_a_whole_stream_follows_its_new_partitions` |  |
| 168 | in part | rule `passed-sequence` |  |
| 169 | in part | rule `internal-topic` |  |
| 170 | in part | By hand, with MirrorMaker through faults, which found [bug 5200](../bugs/bug-5200-migration-loses-a-retention.md). No test runs it. |  |
| 171 | in part | borrowed `invented`, `delivery-differs`, `kafka-delivery-differs` |  |
| 172 | in part | borrowed `invented`, `delivery-differs`, `kafka-delivery-differs` |  |
| 173 | in part | `a_lower_limit_in_bytes_frees_a_large_segment_with_no_new_event_whenever_the_power_fails`, `events_that_are_measured_a_few_at_a_time_count_exactly_what_they_take` |  |
| 174 | checked | `damage_costs_one_run_and_a_plain_replica_repairs_it`, `a_bad_sector_makes_no_event_of_a_forged_record_batch`, `a_frame_that_a_client_has_forged_in_an_old_row_is_not_loaded_from_a_reused_file` |  |
| 175 | in part | borrowed `lost`, `gap`, `replicas-differ`, `delivery-differs` and more |  |
| 176 | in part | borrowed `lost`, `gap`, `replicas-differ`, `delivery-differs` and more |  |
| 177 | in part | `events_go_to_the_store_once_and_every_reader_gets_the_same_from_there`, `a_hole_stops_no_upload_and_is_uploaded_once_it_is_filled` |  |
| 178 | checked | `a_new_replica_is_whole_only_once_it_has_seen_the_objects_and_saved_their_list` |  |
| 179 | in part | borrowed `lost`, `gap`, `replicas-differ`, `delivery-differs` and more | 2210 |
| 180 | in part | borrowed `lost`, `gap`, `replicas-differ`, `delivery-differs` and more |  |
| 181 | in part | rule `tier-stops-writes`; episode `tier-away` |  |
| 182 | in part | `no_event_is_lost_by_an_upload_to_the_bare_mount_point_of_the_tier` |  |
| 183 | in part | By hand, on real processes. No test of either threshold was found. |  |
| 184 | in part | borrowed `backup-lacks`, `backup-fails` |  |
| 185 | in part | `a_copy_of_a_running_cluster_deletes_none_of_its_objects` | 2210 |
| 186 | in part | `a_survivor_has_no_gap_where_an_unlisted_object_has_its_events` (expected to fail) |  |
| 187 | in part | rule `quota-ignored`, `quota-deletes` |  |
| 188 | in part | `a_stream_with_no_quota_is_stopped_before_it_stops_the_others` |  |
| 189 | in part | rule `quota-outcome` |  |
| 190 | in part | rule `quota-error` |  |
| 191 | in part | `a_stream_at_its_quota_is_refused_by_name_on_every_interface_and_loses_nothing` |  |
| 192 | in part | `a_repair_gives_no_node_more_than_it_has_room_for`, `deleting_keys_gives_memory_back` |  |
| 193 | in part | `a_reserve_that_has_lent_is_short_until_there_is_room_to_take_it_back` | 478 |
| 194 | in part | rule `forgotten-values` |  |
| 195 | in part | rule `follow-fails`; borrowed `backup-torn`, `backup-lacks` |  |
| 196 | in part | borrowed `backup-torn`, `backup-lacks` |  |
| 197 | in part | `a_continuous_backup_gives_back_a_table_as_it_was_before_it_was_dropped`, `a_damaged_or_incomplete_backup_is_refused` |  |
| 198 | in part | rule `follow-fails`; episode `restart-follow`, `pause-follow` |  |
| 199 | in part | rule `follow-stops-writes` |  |
| 200 | in part | `a_continuous_backup_prunes_old_points_and_keeps_the_objects_that_later_bases_use` |  |
| 201 | in part | `a_hold_outlasts_a_restart_and_then_lapses_unless_it_is_renewed` |  |
| 202 | in part | borrowed `backup-torn`, `backup-lacks` | |
| 203 | in part | `the_right_to_read_a_backup_is_enough_for_one_and_for_nothing_else`, `no_variable_moves_a_location_that_names_its_endpoint`, `a_request_is_tried_again_until_the_stall_timeout`, `a_403_for_a_missing_key_counts_as_not_found_only_if_a_listing_agrees` |  |
| 204 | in part | `a_damaged_or_incomplete_backup_is_refused`, `an_incremental_backup_in_s3_restores_to_a_larger_cluster` |  |
| 205 | in part | borrowed `backup-torn`, `backup-lacks`, `restored-ids` |  |
| 206 | in part | borrowed `backup-torn`, `backup-lacks`, `restored-ids` |  |
| 207 | in part | rules `fenced-commits`, `fenced-reads` |  |
| 208 | in part | rule `fenced-expires` |  |
| 209 | in part | rule `promoted-unfenced` | 2111 |
| 210 | in part | `a_standby_outlasts_a_gap_and_a_lost_site_which_is_fenced_when_it_returns`, `a_site_that_keeps_running_while_cut_off_takes_no_write_after_the_promotion` |  |
| 211 | in part | rule `standby-fails` |  |
| 212 | checked | `a_planned_switch_to_the_standby_and_back_loses_nothing` |  |
| 213 | checked | `every_form_of_a_file_gives_the_same_rows`, `named_columns_give_the_value_routing_key_and_expiry` |  |
| 214 | checked | `every_form_of_a_file_gives_the_same_rows`, `numbers_and_objects_keep_their_digits_and_order` |  |
| 215 | in part | `an_import_keeps_the_last_row_for_a_key_and_if_absent_the_first` |  |
| 216 | checked | `an_import_stops_at_a_bad_line_with_exactly_the_rows_before_it` |  |
| 217 | in part | `an_import_stops_at_a_bad_line_with_exactly_the_rows_before_it` |  |
| 218 | in part | TypeScript's "a counter keeps all 64 bits", TypeScript's "CommonJS can require the package" |  |
| 219 | checked | TypeScript's "an abort or a close leaves a sent batch unknown, and an unsent one unsent" |  |
| 220 | in part | suite `mistakes`, suite `aborts` |  |
| 221 | in part | `concurrent_updates_lose_no_write`, suite `key_comes_and_goes` |  |
| 222 | checked | `a_call_in_doubt_ends_before_its_chosen_id_could_be_forgotten`, `a_copy_that_arrives_after_its_ids_time_is_not_applied`, suite `held_retry` | 2452 |
| 223 | in part | `a_client_whose_clock_is_an_hour_off_can_write` |  |
| 224 | in part | `a_question_that_fails_never_says_that_the_batch_was_not_attempted` |  |
| 225 | checked | `a_member_does_not_read_a_new_stream_from_its_place_in_the_dropped_one`, `dropping_a_stream_ends_its_tails_and_a_new_one_starts_from_zero`, suite `recreated_stream`, suite `added_partitions` |  |
| 226 | checked | `a_commit_that_is_cancelled_before_it_is_sent_skips_no_event`, `a_failed_automatic_commit_is_reported`, suite `rewinds` |  |
| 227 | in part | `a_crash_counts_only_against_an_event_that_was_alone`, `an_outage_or_a_missing_table_makes_no_dead_letter` | 1320 |
| 228 | in part | `failing_events_become_dead_letters_and_are_replayed_once` |  |
| 229 | in part | [the suite's limit on pauses](../../sdk/README.md#the-conformance-suite), which CI lets pass a second |  |
| 230 | in part | `a_client_sends_nothing_to_another_cluster_at_its_nodes_address`, TypeScript's "a token is never sent without TLS" | 2110 |
| 231 | checked | `directories_open_whole`, `backup_is_restored_whole` |  |
| 232 | checked | `a_node_marks_its_directory_before_it_writes_and_only_once_the_old_nodes_have_stopped`, `the_version_rises_by_itself_before_any_other_change` |  |
| 233 | in part | By hand, on real processes. No test that was found runs an old release or library. |  |
| 234 | checked | `streams_just_under_their_limits_lose_nothing_in_an_upgrade_or_a_restore`, `a_backup_with_no_record_of_its_leaps_ages_its_events_from_the_restore` | 4000 |
| 235 | in part | `a_log_keeps_to_its_size_through_a_long_transfer`, `reused_checkpoint_files_give_their_room_back_and_outlast_a_power_cut` | 2050 |
| 236 | in part | `under_overload_a_short_queue_sheds_some_reads_and_no_batch` |  |
| 237 | in part | `callers_that_repeat_a_refused_call_neither_spin_nor_load_the_leader`, `a_new_call_is_sent_at_once_while_repeats_wait_and_an_unsent_repeat_is_not_attempted` |  |
| 238 | in part | `a_leader_stays_while_only_one_of_its_workers_is_held_up`, `nothing_moves_when_every_node_slows_down` |  |
| 239 | in part | `one_batch_with_a_remote_coordinator` |  |
| 240 | in part | `a_sender_that_stalls_is_disconnected_though_there_is_room`, `half_sent_framed_calls` | 2152 |
| 241 | in part | `shards_spread_to_their_own_threads_under_load_and_gather_on_one_when_idle` |  |
| 242 | not checked | It is a measurement, and no test asserts a speed. |  |
| 243 | checked | `a_secured_node_that_restarts_without_its_certificates_does_not_serve`, `a_secured_backup_is_served_without_security_only_on_request`, `a_backup_that_does_not_say_whether_it_was_secured_is_taken_for_secured` |  |
| 244 | checked | `only_the_owner_can_read_data_logs_backups_and_restored_data`, `a_node_closes_only_its_own_files_in_a_directory_that_it_shares` |  |
| 245 | in part | `a_removed_nodes_key_loses_its_rights_even_on_a_connection_that_is_open`, `a_replaced_nodes_key_is_revoked_once_its_replacement_has_another` | 1513, 2110 |
| 246 | in part | rule `blind-add` |  |
| 247 | in part | rule `trace` |  |
| 248 | checked | `dormant_groups_keep_their_offsets_through_power_cuts_and_pauses`, `throwaway_groups_neither_lock_out_a_new_group_nor_cost_an_old_one_its_offsets` |  |
| 249 | in part | rule `find-by-key` |  |
| 250 | in part | `each_metric_is_in_the_guide_and_each_alert_has_a_runbook_and_real_metrics`, `metrics_count_each_request_once_and_by_its_outcome` |  |
