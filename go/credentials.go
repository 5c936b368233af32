package zonemeta

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// loadCredentials reads a client directory of `zonemeta admin init`. The server must have a certificate for host.
func loadCredentials(directory, host string) (grpc.DialOption, error) {
	if directory == "" {
		return grpc.WithInsecure(), nil
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem"))
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(directory, "ca.pem"))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool(), ServerName: host}
	if !config.RootCAs.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("ca.pem in %q has no certificate", directory)
	}
	return grpc.WithTransportCredentials(credentials.NewTLS(config)), nil
}
