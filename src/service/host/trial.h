#pragma once

#include <cstdlib>

// A switch for comparing designs on the same machines, read once from the environment.
#define TRIAL(name, otherwise)                                    \
  [] {                                                            \
    static const char* const text = std::getenv(#name);           \
    static const int value = text ? std::atoi(text) : otherwise;  \
    return value;                                                 \
  }()
