quorate_layer(base lib::absl)
