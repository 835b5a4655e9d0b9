package httpserver

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

// testShedder refuses the requests for /shed, and gives those for /ticket a ticket.
type testShedder struct{ window *admission.Window }

func (s testShedder) Admit(_, path string, getHeader func(string) string, _ bool) (*admission.Ticket, *Refusal) {
	refusal := &Refusal{Status: http.StatusTooManyRequests, NamesAndValues: []string{"X-Key", getHeader("x-key")}, Body: []byte("refused")}
	switch path {
	case "/shed":
		return nil, refusal
	case "/ticket":
		return s.window.Admit("f", 0), nil
	}
	return nil, nil
}

func (testShedder) GetAccount(_ string, getHeader func(string) string) httplimit.Account {
	if getHeader("authorization") != "" {
		return httplimit.Account{Class: httplimit.ClassToken}
	}
	return httplimit.Account{Name: getHeader("x-account")}
}

func (testShedder) RefuseForMemory(string, string, func(string) string) *Refusal {
	return &Refusal{Status: http.StatusServiceUnavailable}
}

func TestRefusalsShareAConnectionWithAdmittedRequests(t *testing.T) {
	server := startServer(t, false, func(w http.ResponseWriter, r *http.Request) {
		if (admission.GetTicket(r.Context()) != nil) != (r.URL.Path == "/ticket") {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})
	for client, sizes := range map[*http.Client][]int{newClient(server, 1<<20): {0, 1, frameBytes, 2 * connectionWindowBytes}, server.Client(): {0, 1}} {
		for _, size := range sizes {
			response, body, err := send(t.Context(), client, "POST", server.URL+"/shed", http.Header{"X-Key": {"k"}}, strings.NewReader(strings.Repeat("x", size)))
			require.NoError(t, err)
			assert.Equal(t, []any{429, "k", "refused"}, []any{response.StatusCode, response.Header.Get("X-Key"), string(body)})
			for _, path := range []string{"/read", "/ticket"} {
				response, _, err = send(t.Context(), client, "POST", server.URL+path, nil, strings.NewReader("x"))
				require.NoError(t, err)
				assert.Equal(t, http.StatusOK, response.StatusCode)
			}
		}
	}
}
