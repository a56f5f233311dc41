#pragma once

#include "host/leadership.h"

namespace harborline::host {

// Puts it on a region's record who has read it in bulk. Nothing waits for that commit.
class AccessLog {
 public:
  using Leaderships = std::map<RegionId, std::unique_ptr<Leadership>>;

  AccessLog(const Leaderships& leaderships, const replica::Registers& registers)
      : leaderships_(leaderships), registers_(registers) {}

  // Once for each operator, kind and minute, and only if the region is led here.
  void note(RegionId region, const std::string& by, Access::Kind kind, Now now);

  // It replaces the session's last. One that asks for no reports is no recording.
  void subscribe(SessionId session, const std::string& by, const Subscribe& wanted, Now now);
  void unsubscribe(SessionId session) { recordings_.erase(session); }
  // In the regions that have come to be led here since.
  void note_recordings(Now now);

 private:
  struct Recording {
    std::string by;
    std::vector<RegionId> regions;
    std::map<RegionId, Epoch> noted;
  };

  const Leaderships& leaderships_;
  const replica::Registers& registers_;
  std::map<SessionId, Recording> recordings_;
};

}  // namespace harborline::host
