package main

import (
	"context"
	"os"

	"github.com/jackc/pgx/v5/pgxpool"
)

// newPostgres returns the server's process ID for its connection, and leaves one in the snapshot's pool.
func newPostgres() handler {
	pool := must(pgxpool.New(context.Background(), os.Getenv("URL")))
	query := func(int) any {
		var backendID int
		check(pool.QueryRow(context.Background(), "select pg_backend_pid()").Scan(&backendID))
		return backendID
	}
	query(0)
	return query
}
