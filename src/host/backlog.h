#pragma once

#include "host/door.h"

namespace harborline::host {

// A region's input, gathered until its next frame. A lane serves many regions, whose tracks don't fit its
// cache together. Taking one region's reports, views and frame in one pass fetches its tracks once.
class Backlog {
 public:
  struct Report {
    wire::Request request;
    Caller caller;
  };

  struct Views {
    RegionId from{};
    region::ViewBatch batch;
  };

  void add(const wire::Request& request, const Caller& caller) {
    if (report_count_ == reports_.size()) reports_.emplace_back();
    reports_[report_count_].request = request;
    reports_[report_count_++].caller = caller;
  }
  void add(Views views) { views_.push_back(std::move(views)); }

  std::span<const Report> reports() const { return std::span(reports_).first(report_count_); }
  std::span<Views> views() { return views_; }
  bool empty() const { return report_count_ == 0 && views_.empty(); }
  bool full() const { return report_count_ + views_.size() >= kMostGathered; }

  void clear() {
    report_count_ = 0;
    views_.clear();
  }

 private:
  // More saves little, and piles up work that the frame must wait for.
  static constexpr std::size_t kMostGathered = 16;

  std::vector<Report> reports_;  // Those past the count are kept for their memory.
  std::size_t report_count_ = 0;
  std::vector<Views> views_;
};

}  // namespace harborline::host
