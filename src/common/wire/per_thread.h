#pragma once

#include <pthread.h>

#include <utility>

#include "base/error.h"

namespace harborline::wire {

// This thread's own T, of which each `Name` has one. A vehicle may call the library from an exit handler or a
// destructor, when a thread_local T has already been destroyed. This one is freed after all of those, and is
// made anew if it is needed even then.
template <class T, class Name>
T& per_thread() {
  thread_local T* held = nullptr;
  if (held != nullptr) return *held;
  static const pthread_key_t kKey = [] {
    pthread_key_t key{};
    const auto release = [](void* /*value*/) { delete std::exchange(held, nullptr); };
    if (pthread_key_create(&key, release) != 0) throw Error("the process has no thread-specific key left");
    return key;
  }();
  held = new T();
  pthread_setspecific(kKey, held);
  return *held;
}

}  // namespace harborline::wire
