import assert from "node:assert/strict";
import { test } from "node:test";
import * as pb from "../src/messages.js";
import { entriesOf } from "../src/scan.js";

test("an entry says whether its expiry is in doubt", () => {
  const rows = [{ row: { expiresMs: 1n } }, { row: {} }];
  const doubts = (expiriesInDoubt: boolean) =>
    entriesOf("holds", pb.ScanPage.create({ rows, expiriesInDoubt })).map((it) => it.expiryInDoubt);
  assert.deepEqual(doubts(true), [true, undefined]);
  assert.deepEqual(doubts(false), [undefined, undefined]);
});
