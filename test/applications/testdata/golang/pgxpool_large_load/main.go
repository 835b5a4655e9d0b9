package main

import (
	"context"
	"log"
	"os"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

func main() {
	pool, err := pgxpool.New(context.Background(), os.Getenv("DATABASE_URL"))
	if err != nil {
		log.Fatal(err)
	}
	rows, _ := pool.Query(context.Background(), "SELECT body FROM catalog ORDER BY id")
	records, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("loaded %d records", len(records))
	lambda.Start(func(ctx context.Context) (map[string][]any, error) {
		var backend int
		err := pool.QueryRow(ctx, "SELECT pg_backend_pid()").Scan(&backend)
		return map[string][]any{"equal": {len(records), records[len(records)-1][:32]}, "unique": {backend, uuid.NewString()}}, err
	})
}
