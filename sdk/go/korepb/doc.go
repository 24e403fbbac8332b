// Package korepb has the messages of Kore's API, generated from the repository's proto folder.
// Applications use package kore instead.
package korepb

//go:generate go -C generate run . ../../../../proto ..
