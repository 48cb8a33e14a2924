// Package hsm signs with Ed25519 keys that stay in a hardware security module, through PKCS #11.
package hsm
