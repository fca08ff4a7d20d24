// writer PROFILE KEY PORT...   See ../application.py.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	tuned, key := os.Args[1] == "tuned", os.Args[2]
	options := redis.ClusterOptions{}
	if tuned {
		options = redis.ClusterOptions{
			MaxRedirects:               -1,
			DialerRetries:              1,
			DialTimeout:                time.Second,
			ReadTimeout:                time.Second,
			ClusterStateReloadInterval: time.Second,
		}
	}
	for _, port := range os.Args[3:] {
		options.Addrs = append(options.Addrs, "127.0.0.1:"+port)
	}
	client := redis.NewClusterClient(&options)
	for ctx := context.Background(); ; time.Sleep(10 * time.Millisecond) {
		value, err := client.Incr(ctx, key).Result()
		if err == nil {
			fmt.Println("ok", value)
			continue
		}
		fmt.Println("error", err)
		if tuned {
			client.ReloadState(ctx)
		}
	}
}
