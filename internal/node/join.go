package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

const (
	joinPath = "/v1/join"
	// maxJoinBytes is several times the size of a request or an answer.
	maxJoinBytes                         = 16 << 10
	joinTimeout                          = 5 * time.Second
	minJoinRetryDelay, maxJoinRetryDelay = 50 * time.Millisecond, 5 * time.Second
)

// addJoinRoutes reads the signer for each request, so that a new one needs no reload.
func (n *node) addJoinRoutes() {
	n.mux.Handle("POST "+api.JoinTokensPath, n.config.Tokens.Require(auth.Administer, serveWithSigner(n, createJoinToken)))
	n.mux.Handle("POST "+joinPath, serveWithSigner(n, func(signer *pki.Signer, request pki.JoinRequest) (any, error) {
		response, err := signer.Redeem(request)
		if errors.Is(err, pki.ErrJoinRefused) {
			return nil, problem.New(http.StatusUnauthorized, "%v", err)
		}
		n.logger.Info("issued a certificate for a join token", "node", request.Name, "error", err)
		return response, err
	}))
}

func serveWithSigner[Request any](n *node, handle func(*pki.Signer, Request) (any, error)) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		var request Request
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxJoinBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			return problem.New(http.StatusBadRequest, "parse the request body as JSON: %v", err)
		}
		signer, err := pki.LoadSigner(n.config.CertificateDirectory)
		if err != nil {
			n.logger.Warn("cannot answer a request about joining", "error", err)
			return problem.New(http.StatusConflict, "gateway %s has no valid signer; give every gateway one with `burst cert issue --signer`", n.config.Name)
		}
		response, err := handle(signer, request)
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		return json.NewEncoder(w).Encode(response)
	}
}

func createJoinToken(signer *pki.Signer, spec api.JoinTokenSpec) (any, error) {
	if spec.ValidityMs < time.Second.Milliseconds() || spec.ValidityMs > api.MaxJoinTokenValidity.Milliseconds() {
		return nil, problem.New(http.StatusBadRequest, "the validity is %d ms, expected 1s to %v", spec.ValidityMs, api.MaxJoinTokenValidity)
	}
	expiry := time.Now().Add(time.Duration(spec.ValidityMs) * time.Millisecond).Truncate(time.Second).UTC()
	if expiry.After(signer.GetExpiry()) {
		return nil, problem.New(http.StatusConflict, "the gateway's signer expires at %s, before the token would; renew it with `burst cert issue`, or ask for a shorter validity",
			signer.GetExpiry().UTC().Format(time.RFC3339))
	}
	secret, err := signer.CreateJoinToken(expiry)
	return api.JoinToken{Secret: secret, ExpiresAt: expiry}, err
}

// joinIfNeeded gets credentials for Config.JoinToken unless the node has valid ones.
func joinIfNeeded(ctx context.Context, config Config, logger *slog.Logger) error {
	if config.JoinToken == "" || !pki.NeedsJoin(config.CertificateDirectory, config.JoinToken) {
		return nil
	}
	if len(config.JoinEndpoints) == 0 {
		return errors.New("BURST_JOIN_TOKEN needs BURST_ENDPOINT, the comma-separated URLs of gateways")
	}
	err := pki.Join(config.CertificateDirectory, config.Name, config.JoinToken, func(request pki.JoinRequest) (pki.JoinResponse, error) {
		delays := retry.NewBackoff(minJoinRetryDelay, maxJoinRetryDelay)
		for index := rand.IntN(len(config.JoinEndpoints)); ; index++ {
			response, isFinal, err := sendJoinRequest(ctx, config.JoinEndpoints[index%len(config.JoinEndpoints)], request)
			if isFinal {
				return response, err
			}
			logger.Warn("cannot join yet; retrying", "error", err)
			if !delays.Sleep(ctx) {
				return response, ctx.Err()
			}
		}
	})
	if err != nil {
		return fmt.Errorf("join with BURST_JOIN_TOKEN: %w", err)
	}
	return nil
}

// sendJoinRequest reports an error as final if no other gateway or later try could do better.
func sendJoinRequest(ctx context.Context, endpoint string, request pki.JoinRequest) (answer pki.JoinResponse, isFinal bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	body, _ := json.Marshal(request) // the type has no field that can fail
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(endpoint, "/")+joinPath, bytes.NewReader(body))
	if err != nil || post.URL.Host == "" {
		return answer, true, fmt.Errorf("BURST_ENDPOINT has %q, expected a URL such as http://gateway:7480", endpoint)
	}
	response, err := http.DefaultClient.Do(post)
	if err != nil {
		return answer, false, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxJoinBytes)); err != nil {
		return answer, false, err
	} else if response.StatusCode != http.StatusOK {
		return answer, response.StatusCode == http.StatusUnauthorized, fmt.Errorf("%s answered %s: %.500s", endpoint, response.Status, bytes.TrimSpace(body))
	}
	return answer, true, json.Unmarshal(body, &answer)
}
