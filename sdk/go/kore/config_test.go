package kore

import (
	"strings"
	"testing"
)

func TestATokenThatIsGivenAsAFilesNameIsInNoError(t *testing.T) {
	token := "kore_app_" + strings.Repeat("ab", 32)
	t.Setenv("KORE_TOKEN_FILE", token)
	if _, err := ConfigFromEnv(); err == nil || strings.Contains(err.Error(), token) {
		t.Fatalf("got %v", err)
	}
}
