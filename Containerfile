# A node, or a desk's commands. Keep the node's home on a volume that lasts: docs/containers.md has the steps.
#   podman build --tag tidewater .
#   podman run --volume tidewater:/var/lib/tidewater --publish 7400-7401:7400-7401 --publish 7403:7403 tidewater
FROM docker.io/library/golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_CFLAGS='-O2 -D__BLST_PORTABLE__' go build -trimpath -o /tidewater ./cmd/tidewater

FROM docker.io/library/debian:bookworm-slim
RUN useradd --system tidewater && install -d -o tidewater -m 700 /var/lib/tidewater
# A bucket's endpoint is checked against these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /tidewater /usr/local/bin/
USER tidewater
WORKDIR /var/lib/tidewater
VOLUME /var/lib/tidewater
EXPOSE 7400 7401 7403
ENTRYPOINT ["tidewater"]
CMD ["node", "--home", "/var/lib/tidewater"]
