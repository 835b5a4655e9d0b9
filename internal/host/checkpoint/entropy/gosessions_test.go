package entropy

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStatementsThatLeaveSessionStateAreRecognized(t *testing.T) {
	for statement, expected := range map[string]bool{
		"SET search_path TO tenant": true, "select 1; /* note */ set session role app": true, "-- name: Listen\nlisten seats": true,
		"create global temporary table t (n int)": true, "select pg_advisory_lock($1)": true, "set local a = 1; set b = 2": true,
		"update seats set taken = true": false, "set local statement_timeout = 5": false, "SET TRANSACTION READ ONLY": false,
		"select pg_advisory_xact_lock(1)": false, "select temperature from loads": false,
	} {
		for _, message := range []pgproto3.FrontendMessage{&pgproto3.Query{String: statement}, &pgproto3.Parse{Name: "name", Query: statement}} {
			encoded, err := (&pgproto3.Bind{Parameters: [][]byte{[]byte(";set a = 1")}}).Encode(nil)
			require.NoError(t, err)
			encoded, err = message.Encode(encoded)
			require.NoError(t, err)
			assert.Equal(t, expected, hasPostgresSessionStatement(encoded), "%T %s", message, statement)
		}
	}
}
