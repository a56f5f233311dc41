// A vehicle's view of an object changes little from one report to the next, so it stands for a few.
#pragma once

#include <array>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/prefetch.h"
#include "sight/sight.h"

namespace harborline::sight {

struct StandingView {
  ObjectId object{};
  float left_s = 0;
  bool hidden = false;        // Next to nothing of the object shows.
  bool open = false;          // Nothing known is in the way.
  bool inconclusive = false;  // As a vote may be.
  std::uint16_t next = 0;     // In its bucket, counting from 1.
  float vote_nats = 0;
  Miss miss;
};

// One vehicle's. They only save time: without them every view is worked out afresh.
class StandingViews {
 public:
  void expect() const { hint_items(views_); }
  // Drops those that have stood for long enough. It comes before the other calls for each report.
  void age(float by_s) {
    first_ = {};
    std::size_t kept = 0;
    for (const StandingView& view : views_) {
      const float left_s = view.left_s - by_s;
      (views_[kept] = view).left_s = left_s;
      kept += left_s > 0;
    }
    views_.resize(kept);
    for (StandingView& view : views_) enter(view);
  }
  StandingView* find(ObjectId object) {
    std::uint16_t number = first_[bucket_of(object)];
    while (number != 0 && views_[number - 1].object != object) number = views_[number - 1].next;
    return number == 0 ? nullptr : &views_[number - 1];
  }
  void put(StandingView view) {
    StandingView* old = find(view.object);
    if (old == nullptr) return enter(views_.emplace_back(view));
    view.next = old->next;
    *old = view;
  }

 private:
  static constexpr int kBucketBits = 9;
  static std::uint32_t bucket_of(ObjectId object) { return raw(object) * 0x9E3779B1U >> (32 - kBucketBits); }
  void enter(StandingView& view) {
    view.next = std::exchange(first_[bucket_of(view.object)], &view - views_.data() + 1);
  }

  // It is made anew for each report, so that it stays in the cache.
  static inline thread_local std::array<std::uint16_t, 1 << kBucketBits> first_;
  std::vector<StandingView> views_;
};

}  // namespace harborline::sight
