package entropy

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStatementsThatMayLeaveSessionStateAreRecognized(t *testing.T) {
	for statement, expected := range map[string]bool{
		"SET search_path TO tenant": true, "select 1; /* note */ set session role app": true, "-- name: Listen\nlisten seats": true,
		"create global temporary table t (n int)": true, "select pg_advisory_lock($1)": true, "set local a = 1; set b = 2": true,
		"insert into orders default values": true, "update seats set taken = true": true, "with t as (delete from a) select 1": true,
		"select choose_tenant(1)": true, `select * from app."ChooseTenant" ('a')`: true, "select app.count(1)": true, "call choose()": true,
		"select 1+nextval('s')": true, "select pg_catalog.set_config('a.b', 'c', false)": true, "do $$ begin end $$": true, "copy t from stdin": true,
		"create table t as select f()": true, "select '; create ', f()": true, `select E'\'', f(), ''`: true, "select 1 into temp t": true,

		"set local statement_timeout = 5": false, "SET TRANSACTION READ ONLY": false, "-- ping": false, ";": false, "begin; commit": false,
		"select pg_advisory_xact_lock(1)": false, "select temperature from loads": false, "copy (select * from t) to stdout": false,
		`SELECT count(*), "update" FROM t WHERE a IN ($1, $2) AND (b = 'f(); insert')`: false, "create table t (n varchar(9))": false,
	} {
		bind := &pgproto3.Bind{PreparedStatement: "stmt_1", Parameters: [][]byte{[]byte(";set a = 1")}}
		parse, reader := &pgproto3.Parse{Name: "stmt_1", Query: statement}, postgresReader{map[string]bool{}}
		send := func(messages ...pgproto3.FrontendMessage) bool {
			var encoded []byte
			for _, message := range messages {
				var err error
				encoded, err = message.Encode(encoded)
				require.NoError(t, err)
			}
			return reader.mayLeaveState(encoded)
		}
		assert.Equal(t, expected, send(bind, &pgproto3.Query{String: statement}), "query %s", statement)
		assert.Equal(t, expected, send(bind, &pgproto3.Parse{Query: statement}), "unnamed %s", statement)
		assert.False(t, send(bind, parse), "prepared %s", statement)
		assert.Equal(t, expected, send(bind), "executed %s", statement)
		assert.True(t, send(&pgproto3.Parse{Name: "own", Query: statement}), "named %s", statement)
		assert.Equal(t, expected, send(&pgproto3.Bind{PreparedStatement: "own"}), "named and executed %s", statement)
	}
}
