// Upload runs the upload path of a front end in a loop: it stores bytes in a directory, commits their record through
// a proxy or a node, and reads it back. It prints the counts and the highest latency as JSON.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"zonemeta"
	zonemetav1 "zonemeta/v1"
)

var (
	endpoints     = flag.String("endpoints", "127.0.0.1:7301", "the HTTP addresses of proxies or nodes, separated by commas")
	credentialDir = flag.String("credentials", "", "a directory with ca.pem, certificate.pem and key.pem")
	bucket        = flag.String("bucket", "photos", "an existing bucket")
	blobDirectory = flag.String("blob-dir", "", "where the bytes are stored (required)")
	workerCount   = flag.Int("workers", 16, "concurrent uploads")
	duration      = flag.Duration("duration", 10*time.Second, "how long uploads start")
	timeout       = flag.Duration("timeout", 10*time.Second, "the timeout of one upload, retries included")
)

type summary struct {
	mutex        sync.Mutex
	SuccessCount int   `json:"success_count"`
	FailureCount int   `json:"failure_count"`
	MaxLatencyMs int64 `json:"max_latency_ms"`
}

func (totals *summary) recordUpload(latency time.Duration, err error) {
	totals.mutex.Lock()
	defer totals.mutex.Unlock()
	if err != nil {
		log.Print(err)
		totals.FailureCount++
	} else {
		totals.SuccessCount++
	}
	if latency.Milliseconds() > totals.MaxLatencyMs {
		totals.MaxLatencyMs = latency.Milliseconds()
	}
}

// uploadObject stores the bytes first, so that a committed record never refers to missing ones. A real blob store
// must also have made them durable by then.
func uploadObject(ctx context.Context, client *zonemeta.Client, key string, content []byte) error {
	blobID := make([]byte, 16)
	if _, err := rand.Read(blobID); err != nil {
		return err
	}
	blobPath := filepath.Join(*blobDirectory, hex.EncodeToString(blobID))
	if err := os.WriteFile(blobPath, content, 0o600); err != nil {
		return err
	}
	checksum := sha256.Sum256(content)
	written, err := client.PutObject(ctx, &zonemetav1.PutObjectRequest{
		Bucket:    *bucket,
		Key:       key,
		Size:      uint64(len(content)),
		Checksum:  checksum[:],
		Locations: []*zonemetav1.Location{{VolumeId: 1, BlobId: blobID}},
	})
	if err != nil {
		// After any other error nothing refers to the bytes. After this one, keep them until GetOutcome answers NOT_COMMITTED.
		if !errors.Is(err, zonemeta.ErrOutcomeUnknown) {
			os.Remove(blobPath)
		}
		return err
	}
	record, err := client.GetObject(ctx, &zonemetav1.GetObjectRequest{Bucket: *bucket, Key: key})
	if err == nil && (record.Version != written.Version || !bytes.Equal(record.Checksum, checksum[:])) {
		return fmt.Errorf("key %q has record %v; expected version %d and checksum %x", key, record, written.Version, checksum)
	}
	return err
}

func runUploads(client *zonemeta.Client, workerIndex int, totals *summary) {
	for end := time.Now().Add(*duration); time.Now().Before(end); {
		start := time.Now()
		key := fmt.Sprintf("worker-%d/%d.txt", workerIndex, start.UnixNano())
		ctx, cancel := context.WithTimeout(context.Background(), *timeout)
		err := uploadObject(ctx, client, key, []byte(key))
		cancel()
		totals.recordUpload(time.Since(start), err)
	}
}

func main() {
	flag.Parse()
	if *blobDirectory == "" {
		log.Fatal("-blob-dir is missing; expected a directory")
	}
	client, err := zonemeta.NewClient(zonemeta.Config{Endpoints: strings.Split(*endpoints, ","), Credentials: *credentialDir, Timeout: *timeout})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	var totals summary
	var workers sync.WaitGroup
	for workerIndex := 0; workerIndex < *workerCount; workerIndex++ {
		workers.Add(1)
		go func(workerIndex int) {
			defer workers.Done()
			runUploads(client, workerIndex, &totals)
		}(workerIndex)
	}
	workers.Wait()
	if err := json.NewEncoder(os.Stdout).Encode(&totals); err != nil || totals.FailureCount > 0 {
		os.Exit(1)
	}
}
