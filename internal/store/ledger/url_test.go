package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestAcceptanceChecksTheURLAtItsLogPosition(t *testing.T) {
	shard, state := ledger.New(), ledgertest.State{}
	kinds := []wire.CallerKind{wire.CallerKind_CALLER_KIND_UNSPECIFIED, wire.CallerKind_CALLER_KIND_AUTHENTICATED_URL, wire.CallerKind_CALLER_KIND_ANONYMOUS_URL}
	// Each setting admits one more of kinds than the one before.
	for urlIndex, url := range []*wire.FunctionURL{nil, {}, {IsPublic: true}} {
		version := &wire.Version{Function: "f", Generation: uint64(urlIndex + 1), Config: &wire.FunctionConfig{Url: url}}
		shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: &wire.SetFunctionRequest{Version: version}}})
		for kindIndex, kind := range kinds {
			accept := &wire.LedgerCommand_Accept{Record: &wire.LedgerRecord{Function: "f", InvocationId: fmt.Sprint(urlIndex, kind)}, CallerKind: kind}
			outcome := shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: accept}})
			require.Equal(t, kindIndex <= urlIndex, outcome.Record != nil, "URL {%v}, caller %v", url, kind)
		}
	}
}
