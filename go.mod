module github.com/tidewater-clearing/tidewater

go 1.26.8
