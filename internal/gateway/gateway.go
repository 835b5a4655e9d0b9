// Package gateway serves burst's HTTP API. It keeps no state, so any gateway answers any request.
package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/frontend/ledgerclient"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/dashboard"
	"github.com/burst-runtime/burst/internal/gateway/functionurl"
	"github.com/burst-runtime/burst/internal/gateway/health"
	"github.com/burst-runtime/burst/internal/gateway/quota"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const maxJSONBytes = 64 << 10

// Config configures a Gateway.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	Members  *membership.Watcher
	// Lease is the gateway's own.
	Lease   *membership.Lease
	Clock   *clock.Clock
	Tokens  auth.Tokens
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// HTTPAddress is the advertised HOST:PORT.
	HTTPAddress string
	// DataDirectory holds the bundles of the deploys in progress.
	DataDirectory string
	// AllowedRegistries are those from which a deploy may have a host pull an image.
	AllowedRegistries []string
}

// Gateway handles HTTP requests.
type Gateway struct {
	Config
	invoker  *invoker.Invoker
	catalog  wire.CatalogClient
	tokens   wire.TokensClient
	roster   wire.RosterClient
	deploys  *deployQueue
	spools   spoolDirectory
	specs    *quota.Pool
	pauses   pauseDetector
	activity activityHistory
	chunks   chunk.Source
	// followerCount counts the requests that follow logs.
	followerCount atomic.Int32

	lastBuilders lastBuilders
}

// Mount adds the API's routes to mux, and returns the handler for those and for function URLs. It serves
// invocations and scoped tokens while the returned task runs. checkReady fails while the gateway is cut off.
func Mount(mux *http.ServeMux, config Config) (handler http.Handler, shedder Shedder, checkReady func() error, run func(context.Context) error) {
	config.Tokens.Scoped = new(auth.ScopedTokens)
	ledger := ledgerclient.New(config.Endpoint, config.Router, invoker.StallTimeout)
	conn := catalogConn{stores: config.Router}
	g := &Gateway{Config: config, deploys: newDeployQueue(), catalog: wire.NewCatalogClient(conn), tokens: wire.NewTokensClient(conn), roster: wire.NewRosterClient(conn)}
	g.invoker = invoker.New(invoker.Config{
		Router: config.Router, Ledger: ledger, HasRepliedSince: ledger.HasRepliedSince, Clock: config.Clock, Tokens: config.Tokens, Metrics: config.Metrics,
	})
	g.spools.path, g.specs = config.DataDirectory, quota.NewPool(specBudgetBytes)
	g.chunks = origin.NewReplicaSource(config.Endpoint, config.Router)
	routes := []struct {
		pattern    string
		permission auth.Permission
		handle     problem.HandlerFunc
	}{
		{submitPattern, auth.Invoke, g.submitInvocation},
		{"GET /v1/functions/{function}/invocations", auth.ReadLogs, withMemory(listingBytes, respond(http.StatusOK, g.listInvocations))},
		{"GET /v1/functions/{function}/invocations/{id}", auth.Invoke, g.getInvocation},
		{"GET /v1/functions/{function}/invocations/{id}/logs", auth.ReadLogs, withInvocationID(g.getLogs)},
		{"GET /v1/functions/{function}/invocations/{id}/event", auth.ManageInvocations, withInvocationID(withMemory(failedEventBytes, g.getFailedEvent))},
		{"POST /v1/functions/{function}/invocations/{id}/replay", auth.ManageInvocations, withMemory(failedEventBytes, g.replayInvocation)},
		{"POST /v1/functions/{function}/invocations/{id}/cancel", auth.ManageInvocations, withInvocationID(respond(http.StatusOK, g.cancelInvocation))},
		{"POST /v1/functions/{function}/cancel", auth.Deploy, g.withChangeID(respond(http.StatusOK, g.cancelQueue))},
		{"PUT /v1/functions/{function}/paused", auth.Deploy, g.withChangeID(respond(http.StatusNoContent, g.setPaused))},
		{"GET /v1/functions/{function}/logs", auth.ReadLogs, g.followLogs},
		{"GET /v1/functions", auth.Administer, respond(http.StatusOK, g.listVersions)},
		{"DELETE /v1/functions/{function}", auth.Administer, g.withChangeID(respond(http.StatusNoContent, g.deleteFunction))},
		{"POST /v1/functions/{function}/rollback", auth.Deploy, g.withChangeID(respond(http.StatusOK, g.rollBack))},
		{"POST /v1/functions/{function}/promote", auth.Deploy, g.withChangeID(respond(http.StatusOK, g.promote))},
		{"PUT /v1/functions/{function}/aliases/{alias}", auth.Deploy, g.withChangeID(respond(http.StatusOK, g.setAlias))},
		{"DELETE /v1/functions/{function}/aliases/{alias}", auth.Deploy, g.withChangeID(respond(http.StatusNoContent, g.deleteAlias))},
		{"POST /v1/functions/{function}/prewarm", auth.Deploy, g.withChangeID(respond(http.StatusOK, g.prewarm))},
		{"GET /v1/functions/{function}/readiness", auth.Deploy, respond(http.StatusOK, g.getReadiness)},
		{"POST /v1/functions/{function}/versions", auth.Deploy, g.withChangeID(respond(http.StatusCreated, g.deploy))},
		{"GET /v1/functions/{function}/versions", auth.Deploy, respond(http.StatusOK, g.listVersions)},
		{"GET /v1/functions/{function}/versions/{version}", auth.Deploy, respond(http.StatusOK, g.getVersion)},
		{"GET /v1/functions/{function}/versions/{version}/diff", auth.Deploy, withMemory(comparisonBytes, respond(http.StatusOK, g.compareSettings))},
		{"PATCH /v1/functions/{function}", auth.Deploy, g.withChangeID(respond(http.StatusCreated, g.update))},
		{"GET /v1/runtimes", auth.Deploy, respond(http.StatusOK, g.listRuntimes)},
		{"PUT /v1/runtimes/{runtime}", auth.Administer, g.withChangeID(respond(http.StatusCreated, g.addRuntime))},
		{"DELETE /v1/runtimes/{runtime}", auth.Administer, g.withChangeID(respond(http.StatusNoContent, g.removeRuntime))},
		{"GET /v1/tokens", auth.Administer, respond(http.StatusOK, g.listTokens)},
		{"POST /v1/tokens", auth.Administer, g.withChangeID(respond(http.StatusCreated, g.createToken))},
		{"DELETE /v1/tokens/{id}", auth.Administer, g.withChangeID(respond(http.StatusNoContent, g.revokeToken))},
		{"POST /v1/changes", auth.Deploy, respond(http.StatusCreated, g.beginChange)},
		{"GET /v1/backup", auth.Administer, g.getBackup},
		{"GET /v1/status", auth.Administer, respond(http.StatusOK, g.getStatus)},
		{"GET /v1/overview", auth.Administer, respond(http.StatusOK, g.getOverview)},
		{"PUT /v1/nodes/{node}/draining", auth.Administer, g.withChangeID(respond(http.StatusNoContent, g.setDraining))},
		{"POST /v1/shards/accept-loss", auth.Administer, respond(http.StatusNoContent, g.acceptLoss)},
		{"POST /v1/nodes/{node}/disk-lost", auth.Administer, respond(http.StatusNoContent, g.giveUpStore)},
		{"POST /v1/finalize", auth.Administer, respond(http.StatusOK, g.finalizeUpgrade)},
		{"DELETE /v1/nodes/{node}", auth.Administer, g.withChangeID(respond(http.StatusNoContent, g.forgetNode))},
	}
	for _, route := range routes {
		handle := config.Tokens.Require(route.permission, checkPathAndQuery(route.handle))
		if route.permission == auth.Invoke || route.permission == auth.ManageInvocations {
			handle = splitQualifier(handle)
		}
		if route.pattern == submitPattern {
			handle = withRetryID(handle)
		}
		mux.Handle(route.pattern, handle)
	}
	lambdaapi.Mount(mux, lambdaapi.Config{Invoker: g.invoker, Tokens: config.Tokens, Catalog: g.catalog, Deployer: newDeployer(g)})
	dashboard.Mount(mux)
	gauges := new(health.Gauges)
	config.Metrics.MustRegister(gauges)
	handler = functionurl.NewHandler(functionurl.Config{
		Invoker: g.invoker, Tokens: config.Tokens, Address: config.HTTPAddress, GetClusterVersion: config.Endpoint.GetClusterVersion,
	}, mux)
	cutOff := &cutOffDetector{listLeaders: config.Router.ListShardLeaders, hasReplied: ledger.HasReplied, ping: pingStore(config.Endpoint)}
	lateness := &latenessDetector{cutOff: cutOff, readPeerCounts: g.readLateProbeCounts}
	lateness.registerMetrics(config.Metrics)
	checkReady = func() error { return cmp.Or(cutOff.checkReady(), lateness.checkReady()) }
	return handler, newShedder(g.invoker, config.Tokens), checkReady, func(ctx context.Context) error {
		var streams sync.WaitGroup
		defer streams.Wait()
		streams.Go(func() { ledger.Run(ctx) })
		streams.Go(func() { cutOff.run(ctx) })
		streams.Go(func() { lateness.run(ctx) })
		streams.Go(func() { g.pauses.run(ctx) })
		streams.Go(func() { g.exportStatus(ctx, gauges) })
		streams.Go(func() {
			config.Tokens.Scoped.ExtendWhileUnrefreshed(ctx, func(ctx context.Context) (*wire.FenceVerdict, error) { return fence.Consult(ctx, config.Router, nil) })
		})
		config.Tokens.Scoped.Run(ctx, g.tokens.ListTokens)
		return nil
	}
}

func checkPathAndQuery(next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if name := r.PathValue("function"); name != "" {
			if err := api.ValidateFunctionName(name); err != nil {
				return problem.New(http.StatusBadRequest, "%v", err)
			}
		}
		if err := api.ValidateNodeName(r.PathValue("node")); err != nil {
			return problem.New(http.StatusBadRequest, "node %v", err)
		}
		if err := problem.CheckQuery(r); err != nil {
			return err
		}
		return next(w, r)
	}
}

// withInvocationID names the invocation in the response, by which a client tells it from another server's.
func withInvocationID(next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if id := r.PathValue("id"); api.ValidateInvocationID(id) == nil {
			w.Header().Set(api.HeaderInvocationID, id)
		}
		return next(w, r)
	}
}

func readJSON(r *http.Request, maxBytes int64, document any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(document); err != nil {
		return problem.New(http.StatusBadRequest, "parse the request body as JSON: %v", err)
	}
	return nil
}

// respond sends status with the document that handle returns, unless that status has no body.
func respond(status int, handle func(http.ResponseWriter, *http.Request) (document any, err error)) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		document, err := handle(w, r)
		switch {
		case err != nil:
		case status == http.StatusNoContent:
			w.WriteHeader(status)
		default:
			writeJSON(w, status, document)
		}
		return err
	}
}

func writeJSON(w http.ResponseWriter, status int, document any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(document) // fails only when the client has gone
}

// writeUserBytes sends content that a function or its caller chose.
func writeUserBytes(w http.ResponseWriter, contentType string, content []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = w.Write(content) // fails only when the client has gone
}
