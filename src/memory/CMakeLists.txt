quorate_layer(memory quorate_os)
