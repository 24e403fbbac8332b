package kore

import "testing"

func TestAnEmptyValueIsShownWhenAnAbortIsJudgedAgain(t *testing.T) {
	absent := condition{kind: expectAbsent}
	if _, found := absent.judge(&Row{Version: 1}); found.Value == nil {
		t.Fatal("the value was left out")
	}
}
