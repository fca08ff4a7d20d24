quorate_layer(sessions quorate_base)
