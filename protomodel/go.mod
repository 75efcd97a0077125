module github.com/covey-live/baton/protomodel

go 1.26.8
