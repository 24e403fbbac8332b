//go:build !linux

package kore_test

import "os/exec"

func endWithParent(*exec.Cmd) {}
