#pragma once

#include <mutex>

#include "check/checker.h"
#include "drive/flag_news.h"

namespace harborline::fleet {

// Scores a live run as it goes, so that no log need be kept. Safe across threads.
class Scorer {
 public:
  Scorer(const City& city, check::Options options) : checker_(city, std::move(options)) {}

  // The feed counts from `start`, and deliveries from `warm_up` after it. Until then, all is dropped.
  void begin(WallTime start, Duration warm_up);

  void on_feed(Record record);
  // It never waits for the scoring, so a busy feed can't hold up the reports. The next deliveries take it in.
  void add(TruthFrame frame);
  void add(std::span<const DeliveryRecord> deliveries);

  // For people, while it runs.
  std::string progress() const;
  // Call it once, last.
  check::Summary finish();

 private:
  mutable std::mutex mutex_;
  check::Checker checker_;
  WallTime start_ = WallTime::max();
  WallTime warm_from_ = WallTime::max();
  drive::FlagNews news_;
  check::Share fresh_;
  std::mutex truth_mutex_;
  std::vector<TruthFrame> truth_;
};

}  // namespace harborline::fleet
