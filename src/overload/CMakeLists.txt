quorate_layer(overload quorate_base)
