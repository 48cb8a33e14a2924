# `make generate` runs this from tools/, whose module pins buf and the plugins.
version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ../proto
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-connect-go]
    out: ../proto
    opt: [paths=source_relative, simple]
  - local: [go, run, ./protoc-gen-openapi]
    out: ../proto
    strategy: all
