//go:build !unix

package api

func connectionRoom() int { return maxConnections }
