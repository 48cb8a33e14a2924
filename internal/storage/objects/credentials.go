package objects

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/tidewater-clearing/tidewater/internal/keyfile"
)

type credentialsError struct{ error }

// ReadCredentials takes AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and any AWS_SESSION_TOKEN from a file, or from the
// environment if the path is empty. The file has lines of NAME = VALUE in either case, so a credentials file of the AWS
// tools will do if it has one profile.
func ReadCredentials(path string) (aws.Credentials, error) {
	lookUp, where := os.Getenv, "the environment"
	if path != "" {
		values, err := readValues(path)
		if err != nil {
			return aws.Credentials{}, credentialsError{fmt.Errorf("the bucket's credentials: %w", err)}
		}
		lookUp, where = func(name string) string { return values[name] }, path
	}
	found := aws.Credentials{AccessKeyID: lookUp("AWS_ACCESS_KEY_ID"), SecretAccessKey: lookUp("AWS_SECRET_ACCESS_KEY"), SessionToken: lookUp("AWS_SESSION_TOKEN")}
	if !found.HasKeys() {
		return found, credentialsError{errors.New("the bucket's credentials: " + where + " must have AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")}
	}
	return found, nil
}

func readValues(path string) (map[string]string, error) {
	text, err := keyfile.Read(path)
	values := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, isSetting := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), "export "), "=")
		if name = strings.ToUpper(strings.TrimSpace(name)); !isSetting || !strings.HasPrefix(name, "AWS_") {
			continue
		} else if values[name] != "" {
			return nil, fmt.Errorf("%s has %s twice: give a file with one profile", path, name)
		}
		values[name] = strings.Trim(strings.TrimSpace(value), `"'`)
	}
	return values, err
}
