package builder

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/burst-runtime/burst/internal/host/sandbox"
)

// missingProgram matches the message of dash, BusyBox and bash for a program that is not on PATH.
var missingProgram = regexp.MustCompile(`(?m): (?:line )?\d+: (?:exec: )?([\w.+-]{1,64}): (?:command )?not found$`)

// explainMissingProgram adds the remedy to an initialization that has failed after a shell did not find a program. A script that
// is written for Lambda commonly expects curl, which a runtime of a machine's files lacks.
func explainMissingProgram(err error) {
	failure, isInitError := errors.AsType[*sandbox.InitError](err)
	if !isInitError {
		return
	}
	if match := missingProgram.FindSubmatch(failure.LogTail); match != nil {
		failure.Message += fmt.Sprintf("; the runtime has no program %q: put it in the package or in bin/ of a layer, "+
			"or store a runtime that has it with `burst runtime add NAME IMAGE`", match[1])
	}
}
