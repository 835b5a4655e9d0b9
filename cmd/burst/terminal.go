package main

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// Functions and their callers write results, logs and errors, so no command passes a control character on to a terminal.

// escapeControls escapes invalid UTF-8, and each control character but a tab and a line's end. Valid JSON keeps its value.
func escapeControls(text string) string {
	var escaped strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case character == utf8.RuneError && size == 1:
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case !unicode.IsControl(character) || character == '\t' || character == '\n' || strings.HasPrefix(text, "\r\n"):
			escaped.WriteRune(character)
		case character >= '\x7f': // JSON has these unescaped, and has no \x.
			fmt.Fprintf(&escaped, `\u%04x`, character)
		default:
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
		text = text[size:]
	}
	return escaped.String()
}

// escapingWriter applies escapeControls to each write. It is for text that a person reads, whether or not a pipe is in between.
type escapingWriter struct{ io.Writer }

func (w escapingWriter) Write(text []byte) (int, error) {
	if _, err := io.WriteString(w.Writer, escapeControls(string(text))); err != nil {
		return 0, err
	}
	return len(text), nil
}

// getDataOutput returns the writer for results, events, logs and JSON, which a file or a pipe gets unchanged.
func getDataOutput() io.Writer {
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return escapingWriter{os.Stdout}
	}
	return os.Stdout
}
