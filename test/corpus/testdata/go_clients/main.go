// Command clients loads data through an ordinary client during initialization, and uses that client again in its
// handler. _HANDLER selects the client, and URL is its server.
package main

import (
	"context"
	"database/sql"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	_ "github.com/jackc/pgx/v5/stdlib"
	_ "github.com/lib/pq"
	"github.com/redis/go-redis/v9"
)

// concurrency exceeds the attempts that any of the clients makes.
const concurrency = 8

const slowQuery, setSearchPath = "select 'reply' from pg_sleep(0.02)", "set search_path = reply"

// request returns the server's reply.
type request = func() (string, error)

var (
	ctx = context.Background()
	url = os.Getenv("URL")
)

var clients = map[string]func() request{
	"pgxpool": func() request {
		pool := must(pgxpool.New(ctx, url+"&pool_max_conns=8"))
		return loadConcurrently(func() (string, error) { return scanRow(pool.QueryRow(ctx, slowQuery)) })
	},
	"sql_pgx": func() request { return newSQL("pgx") },
	"sql_pq":  func() request { return newSQL("postgres") },
	"redis": func() request {
		client := redis.NewClient(must(redis.ParseURL(url)))
		return loadConcurrently(func() (string, error) {
			if err := client.Do(ctx, "blpop", "absent", "0.01").Err(); !errors.Is(err, redis.Nil) {
				return "", err
			}
			return client.Echo(ctx, "reply").Result()
		})
	},
	"http": func() request {
		// net/http cannot repeat a request with this body.
		return loadBodies(func() io.ReadCloser {
			return must(http.Post(url, "text/plain", io.MultiReader(strings.NewReader("request")))).Body
		})
	},
	"s3": func() request {
		client := s3.New(s3.Options{
			Region: "us-east-1", BaseEndpoint: &url, UsePathStyle: true,
			Credentials: aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: "dummy", SecretAccessKey: "dummy"}, nil
			})),
		})
		return loadBodies(func() io.ReadCloser {
			return must(client.GetObject(ctx, &s3.GetObjectInput{Bucket: new("bucket"), Key: new("key")})).Body
		})
	},

	"pgxpool_hook": func() request {
		config := must(pgxpool.ParseConfig(url))
		config.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, setSearchPath)
			return err
		}
		pool := must(pgxpool.NewWithConfig(ctx, config))
		return loadConcurrently(func() (string, error) { return scanRow(pool.QueryRow(ctx, "show search_path")) })
	},
	"sql_prepared_insert": func() request {
		database := must(sql.Open("pgx", url))
		must(database.Exec("create table if not exists replies (id serial, body text)"))
		statement := must(database.Prepare("insert into replies (body) values ($1) returning body"))
		return func() (string, error) { return scanRow(statement.QueryRow("reply")) }
	},
	// The view makes a setting, which a copy loses as it would if the pool had replaced the connection.
	"sql_view": func() request {
		database := must(sql.Open("pgx", url))
		must(scanRow(database.QueryRow("select * from choose_tenant")))
		return func() (string, error) {
			return scanRow(database.QueryRow("select coalesce(current_setting('app.tenant', true), 'reply')"))
		}
	},

	// The connections below have session state.
	"pgxpool_setting": func() request {
		pool := must(pgxpool.New(ctx, url))
		must(pool.Exec(ctx, setSearchPath))
		return func() (string, error) { return scanRow(pool.QueryRow(ctx, "show search_path")) }
	},
	"pgxpool_named_statement": func() request {
		pool := must(pgxpool.New(ctx, url))
		connection := must(pool.Acquire(ctx))
		defer connection.Release()
		must(connection.Conn().Prepare(ctx, "get_reply", "select 'reply'"))
		return func() (string, error) { return scanRow(pool.QueryRow(ctx, "get_reply")) }
	},
	"sql_setting": func() request {
		database := must(sql.Open("pgx", url))
		must(database.Exec(setSearchPath))
		return func() (string, error) { return scanRow(database.QueryRow("show search_path")) }
	},
	"sql_lastval": func() request {
		database := must(sql.Open("pgx", url))
		must(database.Exec("create table if not exists orders (id serial)"))
		must(must(database.Prepare("insert into orders default values")).Exec())
		return func() (string, error) { return scanRow(database.QueryRow("select 'reply' where lastval() > 0")) }
	},
	"pgxpool_stored_function": func() request {
		pool := must(pgxpool.New(ctx, url))
		must(pool.Exec(ctx, "create or replace function choose(name text) returns text return set_config('app.tenant', name, false)"))
		must(pool.Exec(ctx, "select choose($1)", "reply"))
		return func() (string, error) { return scanRow(pool.QueryRow(ctx, "select current_setting('app.tenant')")) }
	},
	"redis_select": func() request {
		client := redis.NewClient(must(redis.ParseURL(url)))
		must(client.Do(ctx, "select", 2).Result())
		must(client.Set(ctx, "key", "reply", 0).Result())
		return func() (string, error) { return client.Get(ctx, "key").Result() }
	},

	// The connections below are in use, or have no pool.
	"pgx_connection": func() request {
		connection := must(pgx.Connect(ctx, url))
		return func() (string, error) { return scanRow(connection.QueryRow(ctx, slowQuery)) }
	},
	"pgxpool_acquired": func() request {
		pool := must(pgxpool.New(ctx, url))
		must(pool.Exec(ctx, slowQuery))
		connection := must(pool.Acquire(ctx))
		return func() (string, error) { return scanRow(connection.QueryRow(ctx, slowQuery)) }
	},
	"sql_transaction": func() request {
		database := must(sql.Open("pgx", url))
		must(database.Exec(slowQuery))
		transaction := must(database.Begin())
		return func() (string, error) { return scanRow(transaction.QueryRow(slowQuery)) }
	},
	"redis_subscription": func() request {
		client := redis.NewClient(must(redis.ParseURL(url)))
		subscription := client.Subscribe(ctx, "channel")
		must(subscription.Receive(ctx))
		return func() (string, error) {
			must(client.Publish(ctx, "channel", "reply").Result())
			return must(subscription.ReceiveMessage(ctx)).Payload, nil
		}
	},
	// The dial outlasts its request, like one whose request has found another connection.
	"http_spare_dial": func() request {
		requestCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		requestCtx = httptrace.WithClientTrace(requestCtx, &httptrace.ClientTrace{TLSHandshakeStart: func() {
			cancel()
			time.Sleep(300 * time.Millisecond)
		}})
		if _, err := http.DefaultClient.Do(must(http.NewRequestWithContext(requestCtx, http.MethodGet, url, nil))); !errors.Is(err, context.Canceled) {
			panic(err)
		}
		return func() (string, error) { return readBody(must(http.Get(url)).Body) }
	},
	"http_unread_body": func() request {
		must(readBody(must(http.Get(url)).Body))
		body := must(http.Get(url + "/stream")).Body
		return func() (string, error) {
			must(io.CopyN(io.Discard, body, 8<<20))
			return "reply", nil
		}
	},
	"socket": func() request {
		connection := must(net.Dial("tcp", strings.TrimPrefix(url, "redis://")))
		return func() (string, error) {
			must(io.WriteString(connection, "ECHO reply\r\n"))
			reply := make([]byte, len("$5\r\nreply\r\n"))
			must(io.ReadFull(connection, reply))
			return strings.Fields(string(reply))[1], nil
		}
	},
}

func newSQL(driver string) request {
	database := must(sql.Open(driver, url))
	database.SetMaxIdleConns(concurrency)
	return loadConcurrently(func() (string, error) { return scanRow(database.QueryRow(slowQuery)) })
}

// loadConcurrently leaves several idle connections in the pool of send.
func loadConcurrently(send request) request {
	var group sync.WaitGroup
	for range concurrency {
		group.Go(func() { must(send()) })
	}
	group.Wait()
	return send
}

// loadBodies is loadConcurrently for net/http, whose concurrent requests can return while a spare dial is still in its handshake.
// Each body stays unread until all are open, so that every HTTP/1 request has a connection of its own.
func loadBodies(openBody func() io.ReadCloser) request {
	var bodies []io.ReadCloser
	for range concurrency {
		bodies = append(bodies, openBody())
	}
	for _, body := range bodies {
		must(readBody(body))
	}
	return func() (string, error) { return readBody(openBody()) }
}

func scanRow(row pgx.Row) (reply string, err error) {
	err = row.Scan(&reply)
	return reply, err
}

func readBody(body io.ReadCloser) (string, error) {
	defer body.Close()
	content, err := io.ReadAll(body)
	return string(content), err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() { lambda.Start(clients[os.Getenv("_HANDLER")]()) }
