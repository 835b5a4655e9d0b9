package main

import (
	"context"
	"log"
	"os"
	"slices"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/redis/go-redis/v9"
)

func main() {
	options, err := redis.ParseURL(os.Getenv("REDIS_URL"))
	if err != nil {
		log.Fatal(err)
	}
	cache := redis.NewClient(options)
	var records []string
	for _, key := range slices.Sorted(slices.Values(cache.Keys(context.Background(), "catalog:*").Val())) {
		record, err := cache.Get(context.Background(), key).Result()
		if err != nil {
			log.Fatal(err)
		}
		records = append(records, record)
	}
	lambda.Start(func(ctx context.Context) (map[string][]any, error) {
		clientID, err := cache.ClientID(ctx).Result()
		return map[string][]any{"equal": {len(records), records[len(records)-1][:32]}, "unique": {clientID}}, err
	})
}
