package entropy

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
)

// The host cannot ask the server what a statement has done, so it may have left session state unless it is known not to. A write
// can run a trigger or advance a sequence, and a function can make a setting. See journal/idle-go-connections.md.
var (
	postgresLiteralOrComment = regexp.MustCompile(`(?s)\b[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|--[^\n]*|/\*.*?\*/|"[^"]*"`)
	// postgresControlStatement has no expression, and no effect that outlasts the transaction.
	postgresControlStatement = regexp.MustCompile(`^\s*($|(begin|start|commit|end|rollback|savepoint|release|show|deallocate|set\s+(local|transaction|constraints))\b)`)
	postgresDefinition       = regexp.MustCompile(`^\s*(create|alter|drop|comment|grant)\b`)
	postgresQuery            = regexp.MustCompile(`^[\s(]*(select|with|values|table)\b|^\s*copy\b(?s:.*)\bto\s+stdout\b`)
	// postgresUnsafeDefinition runs a query or creates an object of the session. A dollar quote hides where a statement ends.
	postgresUnsafeDefinition = regexp.MustCompile(`\b(select|values|execute|temp|temporary|pg_temp)\b|\$\w*\$`)
	postgresUnsafeQuery      = regexp.MustCompile(`\b(insert|update|delete|merge|into|pg_(try_)?advisory_lock\w*)\b|\$\w*\$`)
	postgresCall             = regexp.MustCompile(`(?:pg_catalog\.)?([^\s(),=<>+*/|:\[-]+)\s*\(`)
	// postgresGeneratedName matches the statements that pgx prepares again by itself on a new connection.
	postgresGeneratedName = regexp.MustCompile(`^(stmt|stmtcache|lrupsc|pgx)_[0-9a-f_]+$`)
	// postgresStatelessNames are the keywords and built-in functions that may precede a parenthesis, apart from those named pg_*.
	postgresStatelessNames = strings.Fields(`all and any array as between by case cast copy distinct else except exists filter from group having
		in intersect is join lateral like limit materialized not on or over row select some then union using values when where with
		abs array_agg array_length avg bool_and bool_or ceil char coalesce col_description concat count current_database current_schema
		current_schemas current_setting date_part date_trunc decode dense_rank encode extract floor format format_type generate_series greatest
		json_agg json_build_object jsonb_agg jsonb_build_object lag lead least left length lower max md5 min now nullif numeric obj_description
		rank repeat replace right round row_number row_to_json split_part string_agg substring sum to_char to_json to_jsonb to_regclass
		to_timestamp trim unnest upper varchar version`)
)

// mayLeavePostgresState takes the text of one or more statements.
func mayLeavePostgresState(text string) bool {
	text = postgresLiteralOrComment.ReplaceAllStringFunc(text, func(match string) string {
		if match[0] == '"' {
			return "_" // an identifier, which is never a keyword
		}
		return " "
	})
	return slices.ContainsFunc(strings.Split(strings.ToLower(text), ";"), func(statement string) bool {
		switch {
		case postgresControlStatement.MatchString(statement):
			return false
		case postgresDefinition.MatchString(statement):
			return postgresUnsafeDefinition.MatchString(statement)
		}
		return !postgresQuery.MatchString(statement) || postgresUnsafeQuery.MatchString(statement) ||
			slices.ContainsFunc(postgresCall.FindAllStringSubmatch(statement, -1), func(call []string) bool {
				return !strings.HasPrefix(call[1], "pg_") && !slices.Contains(postgresStatelessNames, call[1])
			})
	})
}

// postgresReader reads what a program's connections send in the frontend protocol.
type postgresReader struct {
	// statefulNames are the prepared statements, of any connection, whose execution may leave state.
	statefulNames map[string]bool
}

// mayLeaveState reports whether messages execute such a statement, or prepare any under a name of the function's.
func (r postgresReader) mayLeaveState(messages []byte) (mayLeave bool) {
	const headerBytes = 5
	for len(messages) > headerBytes {
		end := min(max(1+int(binary.BigEndian.Uint32(messages[1:])), headerBytes), len(messages))
		first, rest, _ := bytes.Cut(messages[headerBytes:end], []byte{0})
		second, _, _ := bytes.Cut(rest, []byte{0})
		mayLeave = mayLeave || messages[0] == 'P' && len(first) > 0 && !postgresGeneratedName.Match(first)
		switch kind := messages[0]; {
		case kind == 'Q':
			mayLeave = mayLeave || mayLeavePostgresState(string(first))
		case kind == 'B':
			mayLeave = mayLeave || r.statefulNames[string(second)]
		case kind != 'P' || !mayLeavePostgresState(string(second)):
		case len(first) == 0 || len(first) > maxNameBytes || len(r.statefulNames) == maxCallSiteCount:
			mayLeave = true
		default:
			r.statefulNames[string(first)] = true
		}
		messages = messages[end:]
	}
	return mayLeave
}
