"""The messages of `proto/kore/v1`, as `generate.sh` writes them."""
