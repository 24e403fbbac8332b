import assert from "node:assert/strict";
import { test } from "node:test";
import { withDefaults } from "../src/config.js";

test("a token that is given as a file's name is in no error", () => {
  const token = `kore_app_${"ab".repeat(32)}`;
  Object.assign(process.env, { KORE_TOKEN: "", KORE_CA: "", KORE_TOKEN_FILE: token });
  assert.throws(
    () => withDefaults({}),
    (error) => !String(error).includes(token),
  );
});
