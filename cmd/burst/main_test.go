package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBadArgumentsAreRefusedBeforeAnyRequest(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("BURST_ENDPOINT", "http://127.0.0.1:0")
	deploy := []string{"deploy", "f", directory, "--runtime", "provided"}
	for expected, arguments := range map[string][]string{
		`unknown command "donw"`:   {"cluster", "donw"},
		"Usage: burst invoke":      {"invoke"},
		"ID is missing":            {"logs", "f"},
		"NODE is missing":          {"forget"},
		`unexpected argument "g"`:  {"delete", "f", "g"},
		`unexpected argument "4"`:  {"cluster", "up", "4"},
		"an argument is empty":     {"delete", ""},
		`invocation ID "."`:        {"logs", "f", "."},
		"is not a regular file":    {"backup", directory},
		"is not valid UTF-8":       append(deploy, "--env", "KEY=\xff"),
		`"a,b" is not a node`:      {"cert", "issue", "--dir", directory, "a,b"},
		`".." is not a node`:       {"cert", "issue", "--dir", directory, ".."},
		"must be positive":         {"cert", "issue", "--dir", directory, "a", "--validity", "-1h"},
		"must be 1, or at least 3": {"cluster", "up", "--dir", directory, "--stores", "2"},
	} {
		command := newRootCommand()
		command.SetArgs(arguments)
		command.SetOut(io.Discard)
		assert.ErrorContains(t, command.ExecuteContext(t.Context()), expected)
	}
}

func TestReadTokensIgnoresWhiteSpace(t *testing.T) {
	t.Setenv("BURST_TOKEN", " old, new,\r")
	assert.Equal(t, []string{"old", "new"}, readTokens("BURST_TOKEN"))
}
