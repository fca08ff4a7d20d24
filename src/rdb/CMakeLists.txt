quorate_layer(rdb quorate_base)
