quorate_layer(check quorate_base)
