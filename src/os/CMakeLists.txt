quorate_layer(os quorate_base Threads::Threads)
