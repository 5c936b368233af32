package zonemeta

import (
	"crypto/rand"
	"fmt"
	"time"
)

// GenerateRequestID returns an ID for one write of key: a UUIDv7, then the path. To survive a crash of your process,
// store it before you pass it as RequestId.
func GenerateRequestID(bucket, key string) string {
	var random [10]byte
	if _, err := rand.Read(random[:]); err != nil {
		panic(err)
	}
	random[0] = random[0]&0x0f | 0x70 // The version.
	random[2] = random[2]&0x3f | 0x80 // The variant.
	timeMs := time.Now().UnixMilli()
	return fmt.Sprintf("%08x-%04x-%x-%x-%x:%s/%s", timeMs>>16, timeMs&0xffff, random[:2], random[2:4], random[4:], bucket, key)
}
