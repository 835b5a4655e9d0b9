package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/client"
)

func TestEscapedTextHasNoControlsAndJSONKeepsItsValue(t *testing.T) {
	pieces := rapid.SampledFrom([]string{"a", "é", "\x1b", "\a", "\r", "\n", "\t", "\x7f", "\u009b", "\x9b", "\xc2", "\uFFFD"})
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOf(pieces).Draw(t, "pieces"), "")
		escaped := strings.NewReplacer("\r\n", "", "\n", "", "\t", "").Replace(escapeControls(text))
		require.True(t, utf8.ValidString(escaped) && !strings.ContainsFunc(escaped, unicode.IsControl), "%q", escaped)

		encoded, err := json.Marshal(text)
		require.NoError(t, err)
		require.JSONEq(t, string(encoded), escapeControls(string(encoded)))
	})
}

func openTerminal(t *testing.T) (reader, writer *os.File) {
	reader, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlSetPointerInt(int(reader.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(reader.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	writer, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	return reader, writer
}

// captureOutput returns what write has sent to the standard output and error, which it replaces with writer.
func captureOutput(reader, writer *os.File, write func()) string {
	defer reader.Close()
	stdout, stderr := os.Stdout, os.Stderr
	defer func() { os.Stdout, os.Stderr = stdout, stderr }()
	os.Stdout, os.Stderr = writer, writer
	write()
	writer.Close()
	output, _ := io.ReadAll(reader) // A terminal ends with EIO.
	return string(output)
}

func TestOnlyAPipeGetsTheControlCharactersOfAResult(t *testing.T) {
	const text = "\x1b]0;title\a\u009b"
	printResult := func() { require.NoError(t, printInvocation(&client.Invocation{Completed: true, Body: []byte(text)})) }
	reader, writer := openTerminal(t)
	output := captureOutput(reader, writer, func() {
		printResult()
		printNotice("%s", text)
		require.NoError(t, printOutput(nil, func(w io.Writer) { fmt.Fprintln(w, text) }))
	})
	require.Equal(t, strings.Repeat(`\x1b]0;title\a\u009b`+"\r\n", 3), output)

	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.Equal(t, text+"\n", captureOutput(reader, writer, printResult))
}
