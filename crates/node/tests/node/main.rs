mod events;
mod launch;
