package zonemeta

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

// TestMain runs a client for tools/failover if the arguments are `put|poll ENDPOINTS CREDENTIALS BUCKET KEY CANCEL_AFTER_S`.
// That prints the Unix time at which each successful put began, or at which a change of the bucket arrived.
func TestMain(tests *testing.M) {
	if len(os.Args) != 7 || (os.Args[1] != "put" && os.Args[1] != "poll") {
		os.Exit(tests.Run())
	}
	client := requireSuccess(NewClient(Config{Endpoints: strings.Split(os.Args[2], ","), Credentials: os.Args[3]}))
	sortEndpoints(client)
	bucket, key, cancelAfter := os.Args[4], os.Args[5], requireSuccess(time.ParseDuration(os.Args[6]+"s"))
	printTime := func(value time.Time) { fmt.Printf("%.3f\n", float64(value.UnixMilli())/1000) }
	for ; os.Args[1] == "put"; time.Sleep(100 * time.Millisecond) {
		startedAt, put := time.Now(), &zonemetav1.PutObjectRequest{Bucket: bucket, Key: key, Checksum: []byte{0}}
		if _, err := client.PutObject(createCancelledContext(cancelAfter), put); err == nil {
			printTime(startedAt)
		}
	}
	// For a poll, KEY is the partition.
	read := &zonemetav1.ReadChangesRequest{Partition: key, WaitMs: proto.Uint64(60000)}
	for {
		if page, err := client.ReadChanges(createCancelledContext(cancelAfter), read); err == nil {
			if read.Cursor = &page.Cursor; len(page.Changes) > 0 {
				printTime(time.Now())
			}
		}
	}
}
